# Measuring the rebuilt engine

The engine was [rebuilt](cut-index-plan.md) with figures to meet. This entry says what was measured, what was missed, and
what the measurements changed. Every run had a fresh seed unless one is named, and **every answer was checked and right**.
"Before" is 04489a2. The same `etg-lab` drove both programs, through `--etg PATH`.

Two kinds of otherwise idle virtual machines were used, both with AMD EPYC processors: one with 32 cores, and four with 8
cores and 31 GiB. Streams, the store and Kafka's data were in `/dev/shm`. With Kafka, the generator, the one broker and all
nodes shared one of the small machines.

## Files, before and after

Three runs of each program in turn, on 32 cores. "After" is ddabf4b. The figures are in the order of the runs.

```sh
etg-lab bench sale --seconds 20; etg-lab bench burst --seconds 10; etg-lab bench backlog; etg-lab bench by-time --seconds 12
```

| Scenario | Figure | Before | After |
|---|---|---|---|
| `sale` | CPU a span (ns) | 213, 216, 230 | 202, 208, 223 |
| | Wait, p99 (s) | 0.41, 0.41, 0.42 | 0.41, 0.41, 0.41 |
| `burst` | CPU a span (ns) | 646, 618, 633 | 666, 670, 712 |
| | Wait, p99 (s) | 0.60, 0.58, 0.61 | 0.56, 0.56, 0.59 |
| `backlog` | CPU a span (ns) | 216, 207, 195 | 208, 201, 192 |
| | Million spans a second | 41.6, 43.5, 44.9 | 44.6, 45.1, 45.0 |
| `by-time` | CPU a span (ns) | 244, 243, 245 | 288, 294, 300 |
| | Wait, p99 (s) | 6.27, 6.28, 6.27 | 5.45, 5.46, 5.45 |

The sale costs no more than before. It was 3 to 5% cheaper in each pair, but the ranges overlap. **A burst costs 6% more and a
reach in time 20% more**, nearly all of it in the collectors. [The last section](#second-round-profiles-and-fixes) follows this up.

## Faults

`etg-lab bench faults`, with its 41 scenarios divided among the small machines. The faults of the planner and of an
assembler now ask `etg status` who leads, because leadership is no longer handed back to assembler 0.

At f9aaba4, 39 passed. `assembler-blind` (seed 21840654) and `planner-blind` (seed 618306945) failed the check that the
victim gets its share of the work back, with 0.29 and 0.30 of a share. The log showed why. An assembler called itself stuck
only while one of its steps was. Once another assembler had written its part, it had no step left, passed for healthy,
was given a part again, and delayed that by another second. Each time its backoff doubled, so it was still avoided 5 s after
the partition had healed. Now an assembler remembers that no collector has answered it, probes a few at a time, and is stuck until
one answers (`Peers::is_cut_off`). With that, both seeds pass, with 0.92 and 1.02 of a share.

`planner-blind` still made a trace wait 1.60 s, against an aim of 1.5 s. That is the usual 0.43 s, plus 0.9 s until the
leader calls itself stuck, plus up to 0.25 s until a standby probes it. The 0.9 s are meant for getting past a few silent
collectors. When no collector at all answers, 0.6 s are now enough. All 41 were then run again:

**All passed, with every answer right.**

| Fault | Longest wait (s) | Limit (s) |
|---|---|---|
| One collector killed, paused, slowed or cut off | 0.43 to 0.69 | 3 |
| One assembler, likewise | 0.43 to 1.09 | 3 |
| The leader, likewise | 0.43 to 1.33 | 3 |
| A collector killed or paused in a burst | 0.61 to 0.83 | 3 |
| A stream's collectors, or half of all nodes, killed | 0.45 to 0.52 | 10 |
| A stream's collectors paused | 1.67 | 10 |
| Half of all nodes paused | 2.62 | 10 |
| A restart of each node in turn | 0.45 | 10 |
| One stream stalled | 0.43 | 2 |
| All nodes, a stream or the store away or overloaded, from the fault's end | 0.42 to 0.80 | 10 |

## Kafka with a reach of 5 s

At ddabf4b, on 8 cores.

```sh
etg-lab bench kafka-16 kafka-512 kafka-idle
etg-lab bench kafka-otlp --seconds 15 --rate 500000
```

| Scenario | Figure | Runs | Aim |
|---|---|---|---|
| `kafka-16` | Wait, p99 (s) | 5.60, 5.55, 5.63 | 6 |
| `kafka-512` | Wait, p99 (s) | **6.50**, 5.74, 5.74, 5.66 | 6 |
| `kafka-idle` | Share of a core (%) | 2.3, 1.9, 2.2, 2.1 | 5 |
| `kafka-otlp` | Wait, p99 (s) | 5.58, 5.54, 5.57 | |
| | The same before (s) | 6.42, 6.33, 6.31 | |
| | CPU a span (µs) | 2.45, 2.24, 2.36 | |
| | The same before (µs) | 3.49, 2.07, 2.02 | |

The run of `kafka-512` that missed was the first to fill that machine's memory, and its feed fell 1.8 s behind, which the
lab reported. The first run of `kafka-otlp` before was likewise that machine's first with Kafka. One more run of `kafka-512`
gave no figure, because the broker did not start.

At first these scenarios could not be written to the topic at all. With the newer generator, the busiest partitions get
records beyond Kafka's limit of 1 MB. The lab's broker now accepts them, and the traffic is unchanged.

## A backlog in Kafka

```sh
etg-lab bench kafka-backlog kafka-failing-backlog [--spans N] [--memory 64MiB]
```

| Scenario | Spans | Collector's memory | Times fetched | Million spans a second |
|---|---|---|---|---|
| `kafka-backlog` | 5M | 512 MB | 1.09 | 2.84 |
| | 5M | 64MiB | 1.95 | 2.54 |
| | 20M | 512 MB | 1.57, 1.62, 1.68 | 1.45, 1.96, 1.25 |
| | 20M | 64MiB | 1.95, 1.93 | 0.99, 2.07 |
| The same before | 20M | 512 MB | 1.24 | 1.32 |
| `kafka-failing-backlog` | 2M | 512 MB | 2.13 | 0.20 |
| | 2M | 64MiB | 2.12 | 0.15 |
| | 8M | 512 MB | 2.15, 2.15 | 0.11, 0.21 |
| | 8M | 64MiB | 2.16 | 0.19 |

No topic was fetched more than 2.2 times, where the aim is 3 and the first engine [reached 16.5](stalls.md).

**5M spans a second were not shown.** A generated span now has about 600 bytes, so that rate is 3 GB/s. On these machines,
16 plain Java consumers, one for each partition and without checksums, read the topic of 20M spans (12.5 GB) in 10.2 and 8.9 s. That
is 2.0 and 2.2M spans a second, and `etg` reached between half and all of it, with its start included. In a profile of the
whole machine, 28% of the samples were the kernel clearing fresh pages for the nodes, which is
[dear on such machines](kafka.md#on-an-idle-machine), and the busiest function of `etg` itself had under 3%. The
measurement should be repeated with the broker on a machine of its own.

The failing backlog is far from the broker's rate. Two assemblers write a fifth of all spans there, and use two thirds of the
CPU, while the cluster as a whole keeps only about one core busy. The next section says why.

## Second round: profiles and fixes

By now OTLP traces were [held](../ARCHITECTURE.md#the-table-of-traces), and the default lookback was 5 minutes. In this section
"before" is 6fd6658. Profiles are from `perf record -a`. The small machines differed in speed by up to a factor of two, and
each varied by a quarter from run to run, so only figures from one machine are compared.

### A failing backlog that ends

Its time was already in proportion to its size: with 64MiB for all nodes, 2M, 4M and 8M spans took 12.3, 25.6 and 53.2 s.
It is slow because nothing overlapped. A backlog has no times, so all of it is one window. That window has one shard, because
each further shard would make collectors fetch the topic once more. And its one assembler did one thing after another: it
pulled, stopped pulling to write a run of the external sort, and at the end merged, compressed and stored each page in turn.
Of the assemblers' samples, 42% were the kernel clearing fresh pages (for the runs and the store), and 13% were zstd.

Now another thread writes a run while the pull goes on, and compresses and stores a page while the next is filled. Both
start only once a part has outgrown its memory, and both divide the memory that they had. A 64MiB assembler has too little
to divide, and gains nothing. On the slowest machine, 2M and 4M spans took it 31 and 68 s.

| `kafka-failing-backlog --spans 4000000`, in turn | Before | After |
|---|---|---|
| Seconds | 18.9, 16.5, 29.4 | 14.3, 12.7, 13.6 |
| Times fetched | 2.14, 2.14, 2.13 | 2.15, 2.14, 2.14 |

That is 0.3M spans a second, and **still far from the broker's rate**. Going further needs several assemblers to share one
pass over the topic, which was not built.

### A failing backlog on streams that go on

This was quadratic, and the new scenario `kafka-failing-restart` shows it. There were three causes.

1. While a backlog is indexed, a plan is made whenever enough error IDs have piled up. Each such window pulled any held trace
   that had a new span, and searched the whole backlog so far to do it. Now these windows are postponed: they only list their
   blocks and copy the list of held traces. In the simulator, one held trace made a backlog be read 8 to 20 times, and now
   at most 3.5 times at either size.
2. A plan was also made for each eighth of what the collectors' byte caches hold. With 64MiB that was 25 windows a second,
   one after another. Once they took seconds each, the cluster never caught up. Where traces are held, that limit is now at
   least 131,072 spans.
3. The rule that lets a window grow counts only the last half minute of the lookback, as the rest is in merged indexes. But a
   single held trace made it count all five minutes. Steady traffic then looked like a backlog, and windows waited for
   up to 70 s. This was found by reading the code, and confirmed in the simulator.

```sh
etg-lab bench kafka-failing-restart --fault-seconds 50 [--memory 64MiB -- --assembler-memory 64MiB]
```

Waits count from the restart. A window is published as a whole, so a backlog's first and last trace come out together, apart
from those that are held. Each figure is a single run.

| Memory of a node | Backlog | Program | Wait, p99 (s) | Times fetched |
|---|---|---|---|---|
| 512 MB | 2M spans | Before | 16.0 | 2.91 |
| | 2M spans | After | 20.0 | 2.85 |
| | 4M spans | After | 31.2 | 2.89 |
| 64MiB | 2M spans | Before | Not finished 300 s after the streams ended | |
| | 1M spans | After | 56.6 | **4.64** |
| | 2M spans | After | 68.7, 65.8 | **4.69, 4.69** |
| | 4M spans | After | 76.6 | **4.69** |

With the default memory this backlog fits the collectors' indexes, and the fixes gain nothing. Its window was out 10 s after
the restart before them, and 12 s after it with them.

**With 64MiB the aim of 3 fetches is missed**, and so is the scenario's limit of 70 s for the longest wait (87 to 97 s),
though the fetches no longer grow with the backlog. Two such collectors cannot keep the indexes of even half a minute of
this traffic. So besides being indexed and pulled, each block is read once more for its merged index, and again wherever a
held trace is released. Merging a block's index while it is first in memory would save one of these passes.

### The plain backlog

With 64 collectors, 57% of their samples were the kernel clearing the fresh pages of their byte caches, which together take
in the whole backlog. That cost ends once the caches are full. Eight collectors needed 1.1 µs of CPU a span where 64 needed
2.6 to 3.1. Transparent huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) made no clear difference: 9.2 against 11.8 s with
64 collectors, and 11.5 against 7.3 s with eight. Nothing was changed.

With all the fixes of this section, `kafka-backlog --spans 10000000` was read at 1.44, 1.55 and 1.58M spans a second on 8 cores,
and fetched 1.23 to 1.36 times. Before them, one run on that machine gave 1.51M.

On 32 cores, which the broker shared, the full 20M spans were read at **2.79, 4.90 and 5.03M spans a second**, with the start
included, and were fetched 1.55 to 1.59 times. So the aim of 5M was met in one run of three. The first run was the first to
use that machine's memory, and its collectors took 4.7 µs of CPU a span against 1.5 and 1.4 in the others. Plain consumers
were not timed there.

### CPU on files

With a reach in time, scanning the lookback's fingerprints took more than twice the share that it had at 04489a2, because
there is a window every 0.4 s. Those windows are also why the wait is 0.8 s shorter. A small filter now has a table of 16-bit
prefixes, so that the scan is one lookup for each fingerprint. On a small machine, the collectors of `by-time --seconds 10`
took 227, 218 and 219 ns a span at 04489a2, then 282, 280 and 255 before this change, and 268, 251 and 252 after it.

On 32 cores, in turn, with `etg-lab bench by-time sale burst --seconds 8`, the CPU of all nodes in ns a span was:

| Scenario | 04489a2 | Now |
|---|---|---|
| `sale` | 268, 270, 284 | 237, 259, 257 |
| `by-time` | 269, 243, 253 | 263, 279, 287 |
| `burst` | 659, 640, 643 | 622, 706, 702 |

The sale is no worse. **By the medians, a reach in time still costs 10% more and a burst 9% more**, though the ranges overlap.
The burst was not profiled.
