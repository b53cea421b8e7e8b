# A slow receiver

## The problem

[On many machines](where-the-time-goes.md), the senders behind one slow receiver fell 20 to 45 s behind, and all traces rightly waited for them.
`etg-lab bench target-slow-receiver --rate 500000 --seconds 66 --receivers 6 --round-robin` shows it on one machine. One of six receivers gets a twentieth of the time, and the longest wait is 68 s. A receiver that is dead costs 35 s.

**This is open.** The attempt below gained too little for its risks, and is kept as [a patch](slow-receiver.patch) for 3eea498b.

## The options

| Option | Why not, or why |
|---|---|
| The receiver drains and exits | It comes back on the same machine. And a Collector that is too large for any receiver would take them down in turn |
| It asks senders to reconnect before they lag | If the bucket is slow, all receivers do so. Each move makes a lag of up to 2.5 s the sender's usual one, which no trace then waits for |
| **It hands lagging senders on if most receivers are well** | Built. Its stored report shows slow writes and a queue, which lets the next receiver take the sender's lag for a queue. No format changes |
| It fails its readiness check while it is slow | Not built. Only this keeps senders from coming back |

## What the patch does

| | Longest wait, s | Median | Marked | Partial |
|---|---|---|---|---|
| Without it | 68 | 37 | 45% | 0 |
| With it | 44 | 13 | 38% | 0 |
| With it, for 51 s | 46 | | 0% | 0 |

These are single runs on an overloaded machine. In a model of one Collector, it is handed on within 8 s, time is held back by at most 13 s, and none of its queue is missed after the move.

- **The guess was that moving the large Collector would end the wait.** It moved within 5 s, and its next receiver awaited its queue of 8 s. But the slow receiver went on holding time back, by up to 21 s.
  A backlog is kept for 15 s once a request has taken 2 s, and with two receivers in a zone, the balancer probably brought busy senders back.
- The next receiver misses up to 3.7 s of the queue if the sender's clock is wrong and the queue hardly shrinks. So such senders must stay.
- An independent reading found three faults. A receiver of 436a3c48 ignores a queue that it is handed. The last report of a slow receiver that dies excuses lags for ten minutes. And the 4 s for which the slow one goes on holding are too few if its writes take 2 s.

## A risk that this has shown

[The turnover of connections](moving-senders.md) also moved a sender that had a queue, and then no report told the next receiver of it. By reading, traces could be partial. No trace had a late span in the run without the patch or in two runs at 12M with
`--round-robin`, but the faults of those runs made traces wait anyway. Such a sender now stays, as whole traces come first.
That has a price: in the run of 68 s it was probably the turnover that freed the large Collector, which now stays with the slow receiver until its queue is gone.
