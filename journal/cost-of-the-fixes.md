# What the fixes have cost

Each [bug's entry](bugs/README.md) has its own cost. These are the ones that a user meets. Many of the shorter waits at bfd119b gave partial traces.

| | At bfd119b | Now | Bugs |
|---|---|---|---|
| The versions of the store and the protocol | 5 and 8 | 8 and 11. An older store is refused | 37, 85, 88, 95, 163 |
| The wait with receivers and no fault | 6.8 s | 7.0 s in the benchmark below (medians), and 7.6 s in an independent check. Up to 1.4 s more than before while all of a receiver's clients are idle | 27 |
| The wait after all receivers were away | 9 to 17 s | 15 to 52 s, and up to 196 s with gRPC senders | 22 |
| The wait while faults follow each other closely | 35 or 55 s | Until they end, and about six minutes at most | 103 |
| The wait while a receiver is lost or keeps failing | 16 or 20 s | 24 s. A replacement at another address does not end it, so it lasts ten minutes, with marks | 100, 112, 113 |
| The only client of the only receiver vanishes without closing its connection | No wait | Output stops until another client is heard, or for five minutes, and traces are marked | 27 |
| A restart with files or Kafka and a reach in time, or any second in which neither a leader nor a collector queries the streams' ends | No further wait | With lines, up to 10 s. With OTLP, up to 45 s and a reach: an independent check saw output resume after up to 48 s | 28, 111, 170 |
| A restart of all assemblers of a new store that has read nothing | No further wait | As any other restart | 193 |
| Queries for the ends of files or partitions, with a reach in time | 2.5 a second | Up to five times as many | 170 |
| A restart of all receivers and the leader, with a reboot or on other machines | By the wall clocks | It counts as the longest outage: 45 s and a reach, or 189 s and a reach with gRPC senders, and those traces are marked | 171 |
| One receiver keeps refusing, and no other accepts anything | The usual wait | Up to five minutes, and the senders' backoff | 191 |
| The log beside a failed receiver, while no request is accepted or it keeps refusing | Trimmed as usual | Trimmed up to five minutes later | 163 |
| A slot's newest segments are lost | Their numbers are used again | The work halts until `etg accept-gap` | 10, 190 |
| Kafka with too few replicas in sync | It cuts traces short | Output waits | 2 |
| A broker that is cut off from its controller, and still takes writes | It cuts traces short | Output waits until it is reconnected or stopped, or for five minutes after the last write to it | 233 |
| Stopping a receiver | At once | 10 s, which `docker stop` cuts short unless it is given more | 21 |
| Ending a bucket that was followed | At once | After 12 s | 34 |
| Traces with a caller from outside | Prompt | The first ten, or the first minute of them, wait for the hold and are marked. Under heavy traffic, later ones can be marked `not_awaited` for hours or days. `--silent-peer` avoids both | 23, 85 |
| A failing trace that keeps growing | Cut at the hold | Held for up to a lookback | 4, 87 |
| Traces after a gap, with a reach in lines | Marked near the gap | All are marked | 34 |
| A fault that fills a given `--log-size` | It costs spans | It stops the intake until an operator acts | 1 |
| The log of a bare `etg up` | At most 2 GB | Up to a sixth of the free disk, and more in a fault | 1 |
| A `--retain-size` that does not fit the disk | Traces take the log's room | Up to a quarter of the disk less of traces | 114 |
| An index at its `--index-size` | | It holds a fifth fewer traces | 232 |
| A flood of connections that keeps senders waiting for 2 s | Partial traces without a mark | All traces wait, and are marked | 230 |
| `etg cat` | | Up to 60 MB more memory, and a tenth more CPU time | 77 |

## Benchmarks

**At 2M spans a second, CPU time has risen by 2 to 9%, and the longest waits are still under 10 s.** These are medians of three alternating runs on an idle machine of 32 cores,
with their range where it is wide. All 30 runs passed: every answer was right, and no trace was marked but the leaked one.

| Scenario | Longest wait, bfd119b | Longest wait, b13376e | CPU a span, bfd119b | CPU a span, b13376e |
|---|---|---|---|---|
| `sale` | 0.43 s | 0.43 s | 260 ns (257 to 265) | 283 ns (277 to 286) |
| `burst` | 0.65 s (0.64 to 0.81) | 0.65 s (0.63 to 0.67) | 672 ns (615 to 673) | 683 ns (682 to 708) |
| `real-sale` | 7.4 s | 7.7 s (7.4 to 7.8) | 1,631 ns (1,567 to 1,634) | 1,733 ns (1,690 to 1,771) |
| `real-burst` | 8.5 s | 8.3 s (8.3 to 8.8) | 4,189 ns (4,101 to 4,288) | 4,324 ns (4,304 to 4,433) |
| `real-leaked-id` | 7.9 s (7.9 to 9.8) | 9.0 s (9.0 to 9.6) | 2,641 ns (2,436 to 3,315) | 2,709 ns (2,705 to 2,762) |

The commands are in [docs/performance.md](../docs/performance.md). The traffic lasted 10 s from files and 15 s through receivers, so these runs say nothing about longer loads.

At b13376e the `real-*` scenarios name their callers from outside with `--silent-peer`, which bfd119b did not need. Without that, at 0216790, the longest waits were 61 to 62 s, and 310 to 922
traces were marked. That is what learning those callers costs a new cluster.

The same runs were repeated at 7e64fc1, and all passed. The longest waits were 0.42, 0.62, 7.7, 8.4 and 9.0 s, in the table's order. CPU time was between 2% less and 5% more than at bfd119b, whose own runs
varied by more than that. Later commits were not measured.

**With faults**, all 41 scenarios of `etg-lab bench faults --seed 1` passed at 2M spans a second, on both sides: 37 at 217b146 and four at 7e64fc1. Each ran once. The median of their longest waits is 0.68 s
before and after, and only `half-paused` (2.6 to 2.9 s) and `stream-away` (0.44 to 0.62 s) rose by more than 0.06 s. CPU time rose by a median of 9%, and by 38% in `store-full`, which was not looked into.
