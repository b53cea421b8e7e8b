# 260. After other faults, a full log refused requests for a minute before the status named the ways on

**Status:** fixed

**How it showed.** In `lab/checks/receivers/run ETG --seed 603394015 retries-small-log`, the log filled just after all nodes had been away. For 58 s the status said only that receivers refuse, and that traces wait another 51 s.

**Cause.** The ways on were named only once the log had stopped, which is when it has dropped all that it may. After an outage it may drop nothing until the senders' backoff has run out.

**Fix.** The status and the leader's log name them once the log has been full for a reach and 10 s, whatever it waits for. If it has not stopped yet, they add that it may make room by itself.

**Cost.** An operator may act on a log that would have gone on unaided. More room loses nothing then, but `etg accept-gap` does.

**Tests.** `cargo test -p etg-core an_operator_hears_of_a_full_log`, and `cargo test -p etg-status the_ways_on_are_named`.
