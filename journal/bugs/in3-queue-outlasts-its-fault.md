# IN3, D2. A queue that a fault has caused is not waited for

**Status:** fixed

**Found by** an independent check of the intake (IN3), and a review of the design (D2).

**How it showed.** A Collector needed half of what it could send, and its only receiver was killed for 60 s: 198 to 398 of 815 traces were partial, nearly all unmarked. A restart during an overload cut about 200 of 464.
If the queue had the errors and the outage lasted several lookbacks, acknowledged spans were trimmed. After a failover of 10 s, 2 to 4 of 1,260 traces were partial.

**Cause.** The model of the senders gives every queue one reach to drain. A receiver waited for more, but only up to its own debt, and took the first lag that it saw for the usual one.
And a failure begins at the last confirmed time, so with a queue of 30 s, its failover was over before the receiver had died.

**Options.**

| Option | Why, or why not |
|---|---|
| Receivers report any shrinking lag, and the leader bounds it by its faults | A report has room for one number, so a replay would hide a real queue |
| Receivers read the newest plan | That needs a leader, and logical time leaves the fault out |
| Keep the usual lags in the log | Nothing names a sender across connections and processes |
| **Receivers read each other's reports** | Those are one listing, are in real time, and say how far behind a dead receiver was |

**Fix.**

- A receiver reads the reports at its start, and whenever a sender is behind for no known reason. If a fault explains the sender's appearance, its queue is waited for until it has drained (`receive/src/sender_queues/recovery.rs`).
- The leader goes on holding time back for the queue of a receiver that has failed, until its sender can have reached another (`planner/src/receivers/queues.rs`). Reports say how much of their delay is a queue.
- A failover lasts until its queue is short. Otherwise the two waits add up: in a test of the planner, to 44.8 s in place of 30 s, where `--failover 10s` promises 35 s.

None of 815, 465 and 1,260 traces was then partial.

**What failed.** The simulator found both of these after the cases above had passed.

- A lag that stood still for 10 s counted as usual. But after an outage a Collector's consumers come back one by one, and the first may just keep up. So it must now stand still beyond the backoff, in a sender that is not blocked.
- What one receiver had confirmed never went back. It had confirmed the present before the queue came to it, and that counted as soon as the old receiver ceased to hold time back.

**Cost.** After a fault, all traces are late until the longest queue has drained, and the log keeps that much more. A Collector at half of its capacity needs as long again as it was kept out. While a sender is behind without
an excuse, its receiver lists the reports up to once a second. A sender with a slow clock or a replay that appears just after a fault is taken for a queue [for a while](../../crates/senders/README.md#senders-queues).

**What remains.** Between machines, a dead receiver's absence is measured by wall clocks. If its clock was ahead, as much of the queue may be missed. A sender that stays at a failed receiver beside a healthy one is waited for
only as any stuck sender is, until it delivers again.

**Tests.** The simulator's `queues::`, `sender_queues::tests_with_senders`, and the planner's `receivers::tests` that name a queue.
