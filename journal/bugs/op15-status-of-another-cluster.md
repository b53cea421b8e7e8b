# OP15. `etg status` reports on the wrong cluster, or misses one

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** A backup with 5 traces was `flowing` with 25. A running cluster of version 10 was `stopped`, with the advice to start `etg up`.

**Cause.** A copy has its original's ID and addresses. A refused protocol counted as silence.

**Fix.** The store must have every window that the leader has finished. Nodes that refuse the protocol count as running.

**Cost.** One look for the newest plan, at most once a minute.

**What remains.** A copy cannot be told from its original until that has finished another window.

**Tests.** `cargo test -p etg --test program the_status_of_a_backup`. Only the case OP15 shows the older release.
