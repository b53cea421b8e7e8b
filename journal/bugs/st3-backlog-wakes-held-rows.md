# ST3. An assembler that falls behind by nearly the hold all but stops

**Status:** fixed

**Found by** an independent check of volume, size and time.

**How it showed.** For 80 s, 10,000 traces a second failed, and each got its root after 45 s. 150 s after the last span, 449,000 of the 800,000 were still held. With `--hold 4m` all were out after 65 s.

**Cause.** A hold runs out by how far the streams are indexed, but a row grows only as blocks are owned. In a backlog, each row whose root was listed and not owned seemed due. Every window fetched all of them from the temporary database, and found that they must wait.
A row that was about to be released also loosened its group's bounds, so the next window went through the whole group again.

**Fix.** A row with an entry in a ripe, unowned block counts towards no bound of its group, as the window that owns the block touches it anyway. Only rows that stay held loosen the bounds. No part changes, so this needs no version.

**Cost.** 16 bytes for each group.

**Tests.** The case ST3 in `lab/checks` had all out 118 s after the last span, in one run on an overloaded machine. A script for the simulator that counted `Work::row_checks` after a minute of a full store did not show the bug, with files or with a topic, and was dropped. `cost::a_backlog_takes_at_most_one_check_for_each_held_trace_also_at_ten_times_the_size` now has such a backlog owned in small windows, and counts 8 checks for 90 traces and 97 for 900. It was not run without the fix.
