# 163. If senders can reach only a receiver that refuses, the lookback runs on

**Status:** open
**Known issue:** If senders can reach only receivers that refuse, while others that they cannot reach seem healthy, time goes on. An error that is delayed by that for longer than the lookback (5 minutes) is output without its trace's earlier spans, which are lost. The trace is marked `receiver_outage`. Stop receivers that senders cannot reach.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 196055000009, with a lookback of 20 s. For 101 s, one receiver was dead, one was cut off from the bucket, and the packets of two reached no sender. An error was refused 99 times, and its trace lost four acknowledged spans.

**Cause.** A receiver whose packets are lost notices that only by senders that are sending to it. So the planner saw one that was accepting, and allowed only for a failover. The guarantees admit that for the wait. But the refusals were reported all along, so the lookback could have allowed for them.

**Fix.** Not tried. The lookback could go back to when a failed receiver began to refuse, for as long as it goes on doing so, at the cost of a longer log.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen senders_can_reach_only_a_refusing_receiver` is a known failure.
