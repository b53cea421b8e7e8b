# A slow machine

**Problem.** Every window waits for its slowest pull and its slowest shard. A node that gets a fifth of its time still answers probes, so it was hardly ever given up, and was back within seconds if so.
In `target-slow-machine` at 2M spans/s, the wait grew by 0.65 s each second, to over 75 s, while the cluster used under 13 of 32 cores. On shared machines, one whose host took half of its time did the same.

## Options

| Option | Result |
|---|---|
| A longer backoff for suspects | Not built. A slow collector seldom becomes one |
| Each assembler asks an outlier last, by the times of its calls | It found the four machines that had lost 22 to 45% of their time. But their blocks were read again, and assemblers disagreed. On an overbooked host it avoided a healthy collector in three runs of three, and collectors took 5.4 floors in place of 3.6 to 3.9. Taken back |
| Such an outlier gets no new block, and keeps its old ones ([the patch](slow-collectors.patch)) | In an incident without a fault it avoided five healthy collectors, and the log was read 4.4 times against 3.1. Others still waited for its old blocks. Taken back |
| A node measures its own starvation, and declines new work | 13.4 s, as a prototype |
| The same, and it fails all calls | 10.3 s, as a prototype with cheaper looks. An overloaded cluster would fail all calls, and so would the last node that is left |
| **A node measures, the leader compares, and the node remembers the verdict** | Built |

The times of calls failed because they also follow from what a collector must read again. So a cold cache passed for a slow machine, and avoiding it made another cache cold.

## The design

**Three measures** are needed, as none sees everything (`etg/src/node/starvation.rs`).

| Measure | Sees | Misses |
|---|---|---|
| How late a thread wakes from 20 ms of sleep | Signals, a CPU quota | A busy machine, as the scheduler prefers a thread that has slept |
| The threads' time in the run queue, while none of them runs | Other programs | Signals, and the hypervisor |
| The machine's stolen time, against what it has wanted | Other guests | A processor that is merely slower |

The last two describe a machine, and are compared only between machines. In a healthy incident on one busy machine, an assembler's threads were queued for 0.8 s a second and ran for 0.6 s, and a collector's for 0.25 and 0.4 s.

**The verdict is kept in the node** (`rpc/src/standing.rs`), and counts like being stuck. So all that exists for a dead node applies: hedging, suspects, the patience with a dear takeover, the change of leader, and handing shards back.
Had the leader kept it, a leader that excludes itself would have taken it along.

**No standing messages** were added. A collector's figure comes with each answer to `Index`, and an assembler's with the probes that any slow part gets.

**Whatever else makes a collector flap**, such as its link or its disk, earns it strikes, and five of those exclude it too ([full links](bugs/kc1-full-links-pass-for-cuts.md)).

## Wrong guesses

- *Every caller will learn of an exclusion by its own probes.* A caller probes only after 100 ms, so the assemblers went on pulling from an excluded collector whose calls were just quicker than that. The leader now names such collectors in each call for a part.
- *A stopped node can be compared with all that the others lose.* On one busy machine the others were queued for up to 45%, which would have hidden a node that was stopped for 80%.
- *A margin of 40 points suits all.* On twelve shared machines, the worst lost 60 to 71% of the time that it wanted, and the median about 30%. The margin for waits is now 25 points, over an average of 3 s.

## What it costs

A thread in each collector and assembler wakes 50 times a second. An exclusion costs what a killed node does, and the node is then idle for 30 s to ten minutes. One that is throttled only under load is tried again after that time.

## What stands in the way

- Collectors of files are never excluded, as one may have the only copy.
- Of two nodes, neither is excluded, and of a slow third of the cluster only a quarter.
- A slower processor, or a disk that is slow without making its collector silent, is not measured. An assembler with either is still [relieved and ejected](busy-assemblers.md).
- Receivers are not excluded. They [stand aside](slow-receiver.md) by their own rule, and only behind a load balancer.

## Measured

Both runs of `target-slow-machine` shared their machine with other work. In the second, assemblers were queued three times as long as they ran. So **the aim of 11 s is not shown**.
Each excluded the two slowed nodes about a second after the fault, and none of the other 19. In the second, waits stayed under 9.7 s for ten seconds after the fault, and later rose to 21 s.

On that machine, a killed leader was noticed within 0.25 s. Its successor then took 0.65 s, or about ten requests in a row, until the first takeover began, and each takeover 0.55 to 0.75 s for 6,000 rows.
Of a takeover, the rebuilding takes 0.2 s. The rest is its first step, which must pull the spans of all rows. None of that was shortened.
