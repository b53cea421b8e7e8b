# 132. A store that was slow for all assemblers could change the leader

**Status:** fixed

**How it showed.** The script `a_store_that_is_slow_for_all_assemblers_changes_no_leader` failed once another request had shifted its random latencies.

**Cause.** A standby takes over only if the leader is stuck for much longer than its own steps have lately taken. Only the slowest of those was remembered, so
when that was 5 s old, the standby's steps seemed to have taken no time at all.

**Fix.** The next slowest then counts (`cluster/src/slowest.rs`).

**Cost.** None.

**Tests.** That script, and `cargo test -p etg-cluster the_next_slowest`.
