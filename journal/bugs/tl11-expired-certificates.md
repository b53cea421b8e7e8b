# TL11. With expired certificates the status said "stopped", and the check "ok"

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** The nodes ran and output nothing. `etg status` advised `etg up`, and `etg check` found no fault.

**Cause.** The status dropped the reason of a refused call. The check tried certificates only on running nodes.

**Fix.** The status quotes the handshake's error. The check calls itself on loopback.

**Test.** `shared_machine::certificates_that_do_not_work_are_named_by_the_check_and_by_the_status`.
