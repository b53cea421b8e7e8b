# RC1. Another gateway ends the wait for one that is cut off

**Status:** fixed

**Found by** an independent check of the intake, with real Collectors.

**How it showed.** Two Collectors forwarded the same pods, and one was cut off or paused. After 60 s, 131 to 145 of 450 traces were partial. After 165 s with a lookback of 20 s, 350 had lost an acknowledged span. A gateway that was stuck at a dead receiver left traces unmarked from ten minutes on.

**Cause.** A silence ended once its sender's resource came on any connection. The marks and the hold on the log then ended with the lease.

**Fix.** Only a [forwarder's](../forwarders.md) own answer or delivery ends its silence. One that stays at a failed receiver is awaited, and marks traces for the patience. In the same runs all 450 traces are whole, and no span is lost.

**Cost.** A gateway that vanishes for good now costs what one with its own pods did: a wait of two minutes, marks for ten, and the log for the patience. So does one that is lost with its receiver, unless a failover is declared.

**Tests.** `another_gateway_with_the_same_pods_does_not_end_a_silence` and `a_gateway_that_stays_at_a_dead_receiver` in `etg-planner`, `program::one_sender::a_trace_waits_for_a_silent_gateway`, and the seeds `gateways_lose_no_span`.
