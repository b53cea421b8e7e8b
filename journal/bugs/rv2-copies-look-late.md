# RV2, KB16, UE2. Copies and a waking process make all traces wait

**Status:** fixed

**Found by** an independent review of the design, and an independent day of ordinary use.

**How it showed.** Four requests that were sent again to another receiver made other traces wait 40 s. A process that woke behind a Collector made them wait 16 s.

**Cause.** A receiver that gets only copies finds their resource late. And one old request was enough for any resource whose connection was no SDK's.

**Fix.** Lateness at a receiver where a resource was never steady does not count if it has come to its own since. One request is not enough for one resource among several, nor if newer spans of it have come. The longest waits are 8 s.

**Cost.** A sparse process behind a Collector is late only from its third old request on.

**Tests.** `old_spans_at_another_receiver_are_late_only_if` in `etg-planner`, `a_process_that_wakes_behind_a_collector` and `one_copy_on_another_connection` in `etg-receive`, and the seeds `gateways_lose_no_span`.
