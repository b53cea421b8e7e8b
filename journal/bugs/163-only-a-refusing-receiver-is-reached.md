# 163. If senders can reach only a receiver that refuses, the lookback runs on

**Status:** fixed

**How it showed.** In the [fresh seed](../fresh-seeds.md) 196055000009, with a lookback of 20 s. For 101 s, one receiver was dead, one was cut off from the bucket, and the packets of two reached no sender. An error was refused 99 times, and its trace lost four acknowledged spans.

**Cause.** A receiver whose packets are lost notices that only by senders that are sending to it. So the planner saw one that was accepting, and allowed only for a failover. The guarantees admit that for the wait. The refusing receiver could not report either, so it looked like a dead one.

**Fix.** A receiver's report now counts the requests that it has accepted. A failed receiver's senders count as *stranded* until another receiver has accepted a request, and again whenever the failed one reports a refusal. That makes no trace wait (but see [bug 191](191-refusals-show-that-senders-are-stranded.md)), and the lookback of new errors counts from the failure, by up to the five minutes in which senders retry. Three other ways were tried:

- To follow only reported refusals misses this case, as none is reported.
- To look further back whenever a receiver is silent keeps five more minutes of traffic after every loss of one, which is [bug 101](101-absence-keeps-the-log-longer.md) again.
- To take the log's growth as the sign that senders get through fails, as a receiver whose replies are lost still appends.

At first, one accepted request relieved a silent receiver's senders for good. An independent check lost spans when the others got out of reach 9 s after the first fault. So they now count as stranded again once no request has been accepted for 5 s. In 400 scripts with the faults in that order, it then lost spans only after a receiver had stopped in good order, which is [bug 220](220-sender-hangs-at-a-stopped-receiver.md).

A sender that reaches no receiver while others are served all along, and that no receiver sees, looks exactly like one with nothing to send. Its delay is that of a sender that cannot open a connection, which the guarantees do not cover.

**Cost.** While senders count as stranded, and for their backoff after that, the log is trimmed up to five minutes later, within its budget. That takes little room if no request is accepted. But beside a failed receiver that keeps refusing requests, or if requests come in bursts over 5 s apart, the log can hold five more minutes of traffic. The checker of trimming was [changed](../changed-tests.md) for that. Reports and plans have new fields, so the store's format is now 8 and the protocol 11.

**Tests.** `cargo test -p etg-sim --test frozen senders_can_reach_only_a_refusing_receiver`, and in `--test scripted`, `a_receiver_that_goes_on_refusing_uses_up_none_of_the_lookback`, `nor_does_one_that_cannot_report_its_refusals`, `senders_are_stranded_only_after_…`, `the_log_is_kept_for_stranded_senders_…` and `a_lost_receiver_keeps_the_log_no_longer_…`.
