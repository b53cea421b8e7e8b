# What the fixes have cost

Each [bug's entry](bugs/README.md) has its own cost. These are the ones that a user meets. Many of the shorter waits at bfd119b gave partial traces.

| | At bfd119b | Now | Bugs |
|---|---|---|---|
| The versions of the store and the protocol | 5 and 8 | 10 and 13. An older store is refused | 37, 44, 85, 88, 95, 163, 190, 193, 250, 340 |
| The wait with receivers and no fault | 6.8 s | 7.0 s in the benchmark below (medians), and 7.6 s in an independent check. Up to 1.4 s more than before while all of a receiver's clients are idle | 27 |
| The wait after all receivers were away | 9 to 17 s | 15 to 52 s, and up to 196 s with gRPC senders | 22 |
| The wait while faults follow each other closely | 35 or 55 s | Until they end, and about six minutes at most | 103 |
| The wait while a receiver is lost or keeps failing | 16 or 20 s | 24 s. A replacement at another address does not end it, so it lasts ten minutes, with marks | 100, 112, 113 |
| The only client of the only receiver vanishes without closing its connection | No wait | Output stops until another client is heard, or for five minutes, and traces are marked | 27 |
| A restart with files or Kafka and a reach in time, or any second in which neither a leader nor a collector queries the streams' ends | No further wait | With lines, up to 10 s. With OTLP, up to 45 s and a reach: an independent check saw output resume after up to 48 s | 28, 111, 170 |
| A restart of all assemblers of a new store that has read nothing, or a first start in which the streams fail or the store is away for 5 s | No further wait | As any other restart | 193 |
| Queries for the ends of files or partitions, with a reach in time | 2.5 a second | Up to five times as many | 170 |
| A restart of all receivers and the leader, with a reboot or on other machines | By the wall clocks | It counts as the longest outage: 45 s and a reach, or 189 s and a reach with gRPC senders, and those traces are marked | 171 |
| One receiver keeps refusing, and no other accepts anything | The usual wait | Up to five minutes, and the senders' backoff | 191 |
| The log beside a failed receiver, while no request is accepted or it keeps refusing | Trimmed as usual | Trimmed up to five minutes later | 163 |
| A slot's newest segments are lost | Their numbers are used again | The work halts until `etg accept-gap` | 10, 190 |
| Kafka with too few replicas in sync | It cuts traces short | Output waits | 2 |
| A broker that is cut off from its controller, and still takes writes | It cuts traces short | Output waits until it is reconnected or stopped, or for five minutes after the last write to it, in any topic. If a collector cannot list all topics, that is so even if nobody writes there | 233 |
| Stopping a receiver | At once | 10 to 18 s, which `docker stop` cuts short unless it is given more | 21, 220 |
| A sender still comes at the end of a drain, as when it knows the receiver's own address or has no other | Partial traces without a mark, or nothing if it balances by itself | The stop counts as a kill. Until a receiver is back with that host name and address, for up to ten minutes, traces wait 24 s and are marked. A rolling restart without a load balancer makes them wait up to 40 s | 220, 360 |
| A machine wakes from a suspension | Partial traces without a mark | Its nodes restart, and traces wait for senders' retries | 343 |
| A receiver's first write | | Two more round trips. One that replaces a killed receiver at another address may add a slot to the log | 190 |
| A reach or lookback that is shortened | It applies at once | A second later, and in an outage only once senders have caught up | 234 |
| Indexing a span in protobuf | | About a fifth more CPU time, for a sample of rare endpoints | 85 |
| Large Kafka batches in zstd | They pass a small budget | They need room in `TMPDIR` | 51 |
| A topic that gains partitions | Assemblers pass their budget | The work halts beyond about 2,200, or beyond 512 at 64MiB, until assemblers get more memory | 201 |
| Ending a bucket that was followed | At once | After 12 s | 34 |
| Traces with a caller from outside | Prompt | The first ten, or the first minute of them, wait for the hold and are marked. Under heavy traffic, later ones can be marked `not_awaited` for hours or days. `--silent-peer` avoids both | 23, 85 |
| A failing trace that keeps growing | Cut at the hold | Held for up to a lookback | 4, 87 |
| Traces after a gap, with a reach in lines | Marked near the gap | All are marked | 34 |
| A fault that fills a given `--log-size` | It costs spans | It stops the intake until an operator acts | 1 |
| The log of a bare `etg up` | At most 2 GB | Up to a sixth of the free disk, and more in a fault | 1 |
| A `--retain-size` that does not fit the disk | Traces take the log's room | Up to a quarter of the disk less of traces | 114 |
| An index at its `--index-size` | | It holds a fifth fewer traces | 232 |
| A flood of connections or handshakes, also without the token | Partial traces without a mark | All traces wait, and are marked. A new sender that is over 70 ms away can be closed with the strangers | 230 |
| An upload of megabytes that a saturated receiver holds up for 0.5 s | Its traces can be partial | All traces wait | 230 |
| Most rewinds of a log of requests by `etg accept-gap` | True marks can vanish | The whole backlog is marked `receiver_outage` | 235 |
| A request after 2 s of rest | | One more round trip to the log | 190 |
| `etg accept-gap` on a slot that has lost all its segments | It loses what is acknowledged meanwhile | Receivers refuse for about 6 s, and after an interruption until it is run again | 290 |
| Hundreds of busy streams | A small assembler passes its budget | It indexes less often, so traces wait longer. Over 512 streams need more than 64MiB | 201 |
| The record of a released trace of text lines | | 8 bytes more for each line | 44 |
| A search that keeps a full index from freeing room | It goes on | It fails after 5 s | 232 |
| `etg cat` | | Up to 60 MB more memory, and a tenth more CPU time | 77 |

## Benchmarks

**At 2M spans a second, CPU time at 1ad45f7 was 6 to 9% above bfd119b's, and one run of `real-burst` in three missed the limit of 10 s.** These are medians of three alternating runs, with seeds 1 to 3,
on a virtual machine of 32 cores that ran nothing else, with their range where it is wide. They include the run that failed, and the other 29 passed. Every answer was right, and no trace was marked but the leaked one.

| Scenario | Longest wait, bfd119b | Longest wait, 1ad45f7 | CPU a span, bfd119b | CPU a span, 1ad45f7 | Largest node | Store, without the log |
|---|---|---|---|---|---|---|
| `sale` | 0.43 s | 0.43 s | 280 ns (275 to 294) | 307 ns (303 to 315) | 27 to 31 MB | 5% more |
| `burst` | 0.66 s (0.64 to 0.83) | 0.66 s (0.62 to 0.69) | 716 ns (679 to 748) | 778 ns (738 to 805) | 80 to 84 MB | 3% more |
| `real-sale` | 7.4 s (7.3 to 7.5) | 7.7 s (7.3 to 7.8) | 1,895 ns (1,731 to 2,338) | 2,006 ns (1,953 to 2,049) | 297 to 302 MB | 2% more |
| `real-burst` | 8.7 s | 9.1 s (8.4 to **10.02**) | 4,620 ns (4,541 to 4,911) | 4,909 ns (4,785 to 5,531) | 327 MB in both | 2% more |
| `real-leaked-id` | 8.0 s | 8.9 s (8.8 to 9.3) | 2,827 ns (2,825 to 2,838) | 3,015 ns (2,965 to 3,293) | 318 to 321 MB | 15% more |

The commands are in [docs/performance.md](../docs/sizing.md). The traffic lasted 10 s from files and 15 s through receivers, so these runs say nothing about longer loads.
The assemblers' CPU time rose the most in the `real-*` scenarios, by 13 to 23%. The last fixes of bugs 85, 190 and 343 are newer than these runs.

**At 1ad45f7, `real-burst` failed with seed 1: two traces waited over 10 s, the longer 10.02 s.** Its median wait was 8.8 s, against 7.5 and 7.9 s with the other seeds. During the five scenarios of that turn,
the machine's cores waited 44 s in all for its host's, against 5 to 30 s in the other turns. That may be the cause, but it has not been shown. bfd119b passed all three runs.

**At e5d3335, `real-burst` failed its only run, with a longest wait of 11.6 s** and 6,173 ns a span (seed 1). Its answer was right and had no marks. `real-sale` and `real-leaked-id` passed one run each,
with 7.8 and 9.3 s, and 2,711 and 3,424 ns. The cause is not known. That virtual machine sometimes had to wait for its host's cores, and no earlier commit ran beside these for comparison.
At 8fdb94a and at ce931a1, `real-burst` passed all three runs in turn with bfd119b. At ce931a1 (seed 1) the medians were 8.9 s against 8.8 s, and 4,713 against 4,260 ns, which is 11% more. At 16bcc11, one run each of
`real-burst` and `real-sale` passed on another machine, with 8.4 and 7.7 s.

The `real-*` scenarios now name their callers from outside with `--silent-peer`, which bfd119b did not need. Without that, at 0216790, the longest waits were 61 to 62 s, and 310 to 922
traces were marked. That is what learning those callers costs a new cluster.

**With faults**, all 41 scenarios of `etg-lab bench faults --seed 1` passed at e5d3335, at 2M spans a second. Each ran once. The median of their longest waits is 0.69 s, against 0.68 s in an earlier run of bfd119b,
and only `assembler-mute` (0.45 to 0.93 s) and `planner-slowed` (1.18 to 1.35 s) rose by more than 0.06 s. When both sides ran in turn, at 217b146 and 7e64fc1, CPU time had risen by a median of 9%, and by 38% in `store-full`,
which was not looked into.
At 922a86d, 18 of the 41 ran once on each side, and all passed. CPU time had risen by a median of 6%, and only the wait in `stream-away` (0.44 to 0.55 s) by more than 0.06 s. The rises in `assembler-mute` and `store-full` did not recur.
