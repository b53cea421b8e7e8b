# 622. Traces wait long for senders that have moved on

**Status:** fixed

**How it showed.** One of two receivers was killed, paused or cut off from its senders, and those delivered elsewhere at their next try. Up to a tenth of the traces waited up to 51 to 64 s, where 35 s are promised.
Before connections exposed traces, `receiver-loses-senders` and `one-back-off` took 28 s. With `--failover 10s`, a receiver that woke after 100 s made 423 traces wait up to about 20 s,
in one run of two. Every trace was whole.

**Cause.** The time until a sender was heard elsewhere was taken for the time in which it had backed off. A sender that exports every 5 s, times out after 10 s and rests once is heard after up to 22.5 s.
That gave it a further rest of 41 s and a reach. The first guess, that the delay of notices was to blame, explains only a few seconds of that.

With that mended, the outside check showed six more causes.

- After a pause, a request that had hung looked like the first of a sender's backlog, which held all time back for 15 s: 43 s in `receiver-folder`. So could an old copy, for four times as long as the pause.
- After a cut, TCP brought pieces of requests that had long been given up. Each counted as a new failure of its connection: 58 s in `receiver-loses-senders`.
- A receiver that was cut off from the log too dated its connections' failures to when it could write them: 46 s in `receiver-loses-bucket`.
- While only a receiver's replies were lost, each retransmission counted as a sender that was heard again, and began a backoff: 44 s in `receiver-replies-lost`.
- A write whose time had run out in a pause failed, which counted as a new failure or closed connections: 26 to 41 s in `declared-failover-pause`. Keeping the connections open was tried first. On a bucket of 120 ms, five runs of eight still failed.
- A stall from the start of a fault was dated to the first report after it: 10.6 s in `declared-failover-zone`.

**Fix.** A sender that reaches *another* receiver within 25 s after its own has failed has left at its first retry, for which all traces wait anyway. Its exposures end at once, and so do all of a failed receiver's if senders are declared to leave.
A single request shows a backlog only in an overload. To forgive a pause just where senders are declared was tried first, and left the undeclared case as it was. An upload that is cut off after a silence of 5 s or more, and
within as long again, is part of that silence. An old stall costs only what is left of its wait, and a notice has its age when it is written. A connection's failures in the first 25 s of its receiver's are part of that, and a write that has hung in a pause is made again.

**Cost.** A sender that fails several times within those 25 s, and then moves, looked the same, which became [bug 900](900-sender-fails-again-and-moves.md). A sender that comes back to the same receiver keeps the full backoff.

**Tests.** The script `senders_that_move_at_their_first_retry_hold_no_trace_for_over_35_seconds`, `after_a_pause_only_a_sender_that_goes_on_…`, `the_rest_of_an_upload_that_has_hung_…`, `a_receiver_that_wakes_long_after_its_failover_costs_nothing`, and
`lab/checks/receivers/run ETG --seed 489721747 receiver-loses-senders only-sender-cut receiver-gone one-back-off declared-failover-pause`.
