# 163. If senders can reach only a receiver that refuses, the lookback runs on

**Status:** partly fixed
**Known issue:** If a receiver falls silent, another accepts some request, and the first one's senders then cannot reach any receiver although one seems healthy, time goes on. If that delays an error until its trace's earlier spans are over a lookback (5 minutes) old, those spans are lost. The trace is marked `receiver_outage`. Stop receivers that senders cannot reach.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 196055000009, with a lookback of 20 s. For 101 s, one receiver was dead, one was cut off from the bucket, and the packets of two reached no sender. An error was refused 99 times, and its trace lost four acknowledged spans.

**Cause.** A receiver whose packets are lost notices that only by senders that are sending to it. So the planner saw one that was accepting, and allowed only for a failover. The guarantees admit that for the wait. The refusing receiver could not report either, so it looked like a dead one.

**Fix.** A receiver's report now counts the requests that it has accepted. A failed receiver's senders count as *stranded* until another receiver has accepted a request, and again whenever the failed one reports a refusal. That makes no trace wait (but see [bug 191](191-refusals-show-that-senders-are-stranded.md)), and the lookback of new errors counts from the failure, by up to the five minutes in which senders retry. Three other ways were tried:

- To follow only reported refusals misses this case, as none is reported.
- To look further back whenever a receiver is silent keeps five more minutes of traffic after every loss of one, which is [bug 101](101-absence-keeps-the-log-longer.md) again.
- To take the log's growth as the sign that senders get through fails, as a receiver whose replies are lost still appends.

What is left are the senders of a silent receiver, once any other has accepted a request. An independent check lost spans when the others got out of reach 9 s after the first fault. Such a sender looks exactly like one with nothing to send. So only the second of those ways covers it, or a milder one that was not built, which keeps the log whenever no request comes beside a silent receiver. Both give up the limits on trimming for every lost receiver: with the second, ten of two dozen tests failed on those.

**Cost.** While senders count as stranded, and for their backoff after that, the log is trimmed up to five minutes later, within its budget. That takes little room if no request is accepted. But beside a failed receiver that keeps refusing requests, the log can hold five more minutes of traffic. The checker of trimming was [changed](../changed-tests.md) for that. Reports and plans have new fields, so the store's format is now 8 and the protocol 11.

**Tests.** `cargo test -p etg-sim --test frozen senders_can_reach_only_a_refusing_receiver`, and in `--test scripted`, `a_receiver_that_goes_on_refusing_uses_up_none_of_the_lookback`, `nor_does_one_that_cannot_report_its_refusals` and `the_log_is_kept_for_stranded_senders_…`. `senders_are_stranded_only_after_…` is a known failure.
