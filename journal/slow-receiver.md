# A slow receiver

## The problem

[On many machines](where-the-time-goes.md), the senders behind one slow receiver fell 20 to 45 s behind, and all traces rightly waited for them.
`etg-lab bench target-slow-receiver --rate 500000 --seconds 66 --receivers 6 --round-robin` shows it on one machine. One of six receivers gets a twentieth of the time, and the longest wait is 68 s. A receiver that is dead costs 35 s.

Such a receiver now [stands aside](#standing-aside). That shortens the wait, but **that benchmark still misses its aims by far**. An earlier attempt gained too little for its risks, and is kept as [a patch](slow-receiver.patch) for 3eea498b.

## The options

| Option | Why not, or why |
|---|---|
| The receiver drains and exits | It comes back on the same machine. And a Collector that is too large for any receiver would take them down in turn |
| It asks senders to reconnect before they lag | If the bucket is slow, all receivers do so. Each move makes a lag of up to 2.5 s the sender's usual one, which no trace then waits for |
| It hands lagging senders on if most receivers are well | The patch. Its stored report shows slow writes and a queue, which lets the next receiver take the sender's lag for a queue. No format changes |
| **It drains without stopping, and so fails its readiness check** | Built. Only this keeps senders from coming back |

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

## Standing aside

A drain already moves senders with their queues, and the planner and the other receivers know what one means. So a slow receiver drains, and later ends the drain (`receive/src/aside.rs`). That removes the patch's three faults.

- It begins only once the store's version is 15, when no receiver of 436a3c48 is left.
- The last report of one that dies counts as any dead receiver's. While it lives, it excuses a lag only as long as it has a queue to hand on.
- It holds time back for 15 s after a sender's last progress, as in any drain. That is half of the remaining wait.

| One run each, on a machine with a load of 40 to 140 | Longest wait, s | Marked | Partial |
|---|---|---|---|
| Four real Collectors and 40,000 spans/s, behind a Service that obeys `/readyz`. One of three receivers runs for about 2 ms in 380. On ce759fd7 | 80 | 80% | 0 |
| The same with this. That receiver had one Collector and not three, and stood aside after 15 s | 30 | 0% | 0 |
| `target-slow-receiver --rate 250000 --seconds 66 --receivers 6 --round-robin` on ce759fd7, with threads starved for 20% of the time | 224 | 75% | 0 |
| The same with this and another seed, and threads starved for 70% of the time | 73.5 | 75% | 0 |
| With the two changes below and the first seed, and threads starved for 61% of the time | 67 | 48% | 0 |

The lab's balancer now checks the slow receiver's readiness as the chart does. In the run of 73.5 s the receiver stood aside only after about 20 s. By then requests timed out, so traces waited for their retries and were marked.
Two likely causes were then removed: any slow write had made another receiver count as unwell, and a reading that took seconds made all reports seem old.
**It still takes about 17 s, and 18 requests time out or lose their connection.** That was not traced. The slow machine has to find the queue, store its report and read all reports at least twice, each at a twentieth of the speed, so a healthy node should probably decide instead.

An independent reading found that it stayed aside for up to 30 minutes while the others drowned in its load. It now returns if the queues at over half of the ready receivers have grown in two successive periods of 5 s, by 1.5 s in all.
The mere presence of a queue would not do, since it hands its own on. Only unit tests cover this. The return moves no sender that has a queue, and two receivers that are both too small may stand aside in turn.

A receiver also stands aside only once a sender has a queue of 1.5 s. One that is slow without that delays traces by its own slowness, and stays. The simulator does not run any of this.
