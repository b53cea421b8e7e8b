# NC3 and NI6. An idle or restarted receiver hides that all are cut off

**Status:** fixed

**How it showed.** In an independent check of the core, two receivers behind HAProxy were cut off for over a lookback. One gRPC Collector had used only the first. Of 27 to 41 partial traces, 15 to 20 lost acknowledged spans.

**Cause.** A receiver without a connection cannot notice a cut, so it counted as accepting. The declared failover then ended both the wait and the log's pin.

**What failed.** The first fix pinned the log while a receiver *said* that its replies were lost. No trace waited, so 19 of 167 were still partial. And a check of that fix lost spans again by restarting the receivers in the cut (NI6), as their successors said nothing.

**Fix.** The cut is a fact of the failure, in the plans. It ends when any receiver accepts a request, when that very process hears a sender again, or with the patience. Until a backoff after that its senders count as stuck, whatever is declared, so their traces wait and the log is pinned.
If one of them comes back, the cut was real, and all traces wait for the retries.

To count it as a time without any receiver would have been simpler. But a sole sender that dies looks the same, and would then stop all output.

**Cost.** If the sole sender of a receiver vanishes and nobody else sends, its own last traces wait for up to the patience in spite of a declaration. So do traces with open ends. The wait of all traces needs version 14.

**Not covered.** The busy receiver is killed or drained while the idle one is cut off. No process sees a cut then, and it looks like senders that have nothing to send.

**Tests.** `cargo test -p etg-planner cut_from_all`, `a_sole_sender_that_dies`, and the cases NC3 and NI6.

**Later.** If steady senders were delivering until a failure and no receiver accepts a request afterwards, the log is kept whatever is declared. So no span is lost in that last form either. Its traces do not wait beyond a declared failover, or traffic that merely ends with a failure would stay in for the patience.
The test is `progress::with_a_failover_the_log_is_kept_until_some_receiver_is_reached`.

**Later still.** In that form, traces that entered after the first sender was back had no mark, although a second sender could rest for 45 s more. They now wait for that backoff and are marked ([the entry](../senders-gate.md)).
