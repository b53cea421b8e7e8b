# NX2. A maintenance page ends all exporters with shares

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** A proxy answered 200 with a web page for 40 s. Both copies exited with code 1, although they had had traces accepted.

**Cause.** Only the job of one share knew of an acceptance. The trouble made shares move, and each new job took the page for a wrong address.

**Fix.** All clients of a process share that knowledge.

**Cost.** None.

**Tests.** `export::shares::a_maintenance_page_does_not_end_a_process_that_has_had_another_share_accepted`.
