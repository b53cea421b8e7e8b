# 1. A fault or a backlog on a log that is near its size costs traces acknowledged spans

**Status:** fixed

**How it showed.** With a log of 25 s, a pause of the assembler for 30 s cost 422 to 571 of 3,520 traces a span for good, and refusals went on for minutes. With a log of 100 s, a pause of 25 s cost 180 of 4,800 without any refusal.
**Cause.** The planner kept 70% of the limit counted from the log's end, so a backlog pushed the lookback out. It went on dropping while errors were being refused, and releases waited only 10 s for them.
**Fix.** No log has a fixed size, resumes unaided after every fault, and loses nothing, as an error may wait behind more bytes than the log holds. It now gives up the second (`core/src/planner/room.rs`). The budget is counted from where the log would end if nothing were behind, so a fault overdraws it. By default the only limit is the disk's. A `--log-size` stays a true limit. A full log drops only what lies beyond the budget, and then stops until it gets more room or `etg accept-gap` is run. The status warns beforehand, and names both ways on. The leader logs the same. A disk that was full with under a minute of traffic was at first let drain, as a burst fills it too. But the errors that a burst's refusals hold up need their spans no less, so it now stops like any other log. That showed one more defect: the saved copies of the traces that a full log holds back could take the disk's last byte, and no window could be finished. Rows are now saved only if their traces would still fit. An independent check found two more, which are fixed: traces were released while receivers got their larger size one at a time, and those that began in the 45 s after `etg accept-gap` were not marked. Run again, the log of 100 s loses nothing. The log of 25 s stops, and with a larger size all 3,520 traces come out whole.
**Cost.** With `--log-size`, or on a nearly full disk, a fault or a large burst can stop the intake and the output until an operator acts, and senders drop what they cannot deliver in that time. A log at its budget rides out about 30% of its size, less the wait for senders. What entered while no assembler led is dropped only as a whole, so such a stop can come up to a lookback after the fault. Without the flag the log may take much more than the former 10 GB, or 2 GB for a bare `etg up`. With `--retain-size` on a full disk, traces are deleted sooner, to leave the log its room. The manifest, plans, gaps and reports have new fields. The tests that filled a given size and expected it to drain unaided were replaced: their operator now gives more room or accepts a gap, once the status names the stop. Two tests in `full_disk`, which flood a disk of 24 MB, got such an operator too. Without one they demanded that spans are dropped while requests are being refused.
**Tests.** `cargo test -p etg-sim --test scripted log::` (`a_fault_overdraws_a_small_budget_and_costs_no_span`, `a_fault_stops_a_log_of_a_small_size_…`, `a_full_log_of_any_size_…`), and `cargo test -p etg --test program request_log::a_full_log`. For a small disk, `cargo test -p etg-core a_disk_of_under_a_minute` and `cargo test -p etg --test program full_disk::`.
