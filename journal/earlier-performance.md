# Earlier measurements

These figures are of earlier engines, up to commit bfd119b, and the page is kept as it stood then. Only [its last section](#at-b13376e) is newer. [docs/performance.md](../docs/sizing.md) has those of today.

**The whole sale, 2 million spans a second from files on 68 processes, takes 0.42 of one core, and 99 traces in 100 are out within
0.41 s.** The aims for bytes hold, and those for waits mostly. Those for CPU, as multiples of the floor, do not.

Measured on otherwise idle virtual machines with 32 AMD EPYC cores: 16 streams in `/dev/shm`, 64 collectors, 4 assemblers,
default settings, the CPU of all nodes from start to exit. Every answer of every run was checked, and right. The floor F is
the CPU time of `wc -l` on the same files: 41 to 61 ns a span, so a figure in F is good to about a fifth. Starting 68 processes
costs about 0.8 CPU-s, which weighs on short runs. The tables give the range of three runs with fresh seeds.
Most of the machines' memory had been used once before, which [matters](kafka.md#on-an-idle-machine).

| Scenario | Wait, p99 (s) | Longest wait (s) | CPU a span (ns) | The same in F | Aim in F |
|---|---|---|---|---|---|
| `sale`, 20 s | 0.41 | 0.43 | 202 to 223 | 4.6 to 5.1 | 4, missed |
| `burst`, 10 s | 0.56 to 0.59 | 0.63 to 0.72 | 666 to 712 | 14.2 to 14.4 | 8, missed |
| `by-time`, 12 s, with a reach of 5 s | 5.45 to 5.46 | 5.56 to 5.60 | 288 to 300 | 6.0 to 6.5 | |
| `backlog`, which is read at 45M spans/s | | | 192 to 208 | 4.6 to 4.9 | 2, missed |

Runs of 8 s at a later commit, in which the start weighs more, took 237 to 259 ns a span for `sale`, 622 to 706 ns for `burst`
and 263 to 287 ns for `by-time`.
Nodes send each other 0.53 to 0.62% of the streams' bytes, except in the burst, where the failing traces make it 21%.
[Kafka](#kafka) and [Faults](#faults) have their own sections. **All other figures on this page were measured before the
engine was [rebuilt](cut-index-plan.md)**, and have not been measured since.

| Scenario | Wait p99; max (s) | Aim | CPU a span | Aim | Bytes between nodes | Aim |
|---|---|---|---|---|---|---|
| `short-traces`, 8 s | 0.53 to 0.57; 0.64 to 0.70 | max 3 | 1,112 to 1,181 ns, 21 to 22 F | | failing + 2.3% | + 5% |
| `all-failing`, 10 s | 2.78 to 3.21; **2.88 to 3.34** | max 3, missed twice | 2,304 to 2,329 ns, 47 to 51 F | | failing + 2.4 to 3.7% | + 5% |
| `burst-killed` | 0.56 to 0.57; 0.70 to 0.71 | max 3 | 576 to 608 ns, 12 to 13 F | | failing + 0.5% | |
| `burst-paused` | 0.79 to 0.97; 0.89 to 1.15 | max 3 | 568 to 609 ns, 10 to 12 F | | failing + 0.5% | |
| `slow-bucket`, 15 s | **1.02 to 1.92**; 1.17 to 2.05 | p99 1.5, missed twice | 265 to 269 ns, 5.7 to 5.9 F | | | |
| `idle`, 10 s | | | 3.9 to 4.2% of a core | 5% | | |

In the sale each byte is read 1.01 times, and the store gets 10 objects a second and 16% of the output's bytes. In a burst
each byte is read 1.6 times. With every trace failing, four assemblers are at their limit, and longer runs were not measured.
At an earlier commit, with streams and store on an ext4 disk, 8 s of the sale waited 0.42 s (p99) and cost 239 ns a span.
[The journal](cpu-a-span.md) says where the CPU goes, and [what was traded](trade-offs.md).

```sh
cargo build --release && cargo build --release -p etg-lab
target/release/etg-lab bench sale burst short-traces all-failing burst-killed burst-paused slow-bucket backlog by-time idle
```

## Realistic OTLP through receivers

**The figures for a reach in time on the rest of this page predate the [table of traces](table-of-traces.md).** With it, single runs at
2M spans/s on a busy machine of 32 cores gave these waits. Every answer was right.

| Scenario of `etg-lab bench` | Through receivers, on a folder | On a bucket that takes 50 ms | From Kafka |
|---|---|---|---|
| `real-sale`, 1 trace in 200 failing | 7.3 s | 9.0 s | |
| `real-burst`, 1 in 5 failing | 9.6 s with the leader killed | 9.6 s | 7.3 s |
| `real-timeouts`, 1 in 5 timing out | 8.9 s | **45 s** | 7.5 s |
| `real-late-errors`, 1 in 5 failing 30 s later | 8.8 s | **77 s** | **37 s** |
| `real-leaked-id` | 7.8 s | | |
| `real-long-lived` | 7.5 s | | |

The aim is 10 s, and the figures in bold miss it. So does `real-timeouts` with an assembler killed, at 29 s against an aim of 20 s. The sale waits 9.1 s on a bucket that
takes 100 ms. `real-backlog` was caught up at 2.07M spans/s, and a backlog half as long at 1.97M. The runs had 30 to 90 s of traffic.

## Whole traces from real SDKs

The same four captures of real OpenTelemetry SDKs were played into each sampler. They come from two test shops with
timeouts, retries and queued jobs, and `etg` was told of the one peer that sends no spans. A trace is whole if it has every
span that ever arrived, and its wait runs from its last span.

| Sampler | Whole at first output | Never completed | Wait, p95 |
|---|---|---|---|
| `etg`, default settings | 99.3 to 100% | 0% | 6.4 s |
| `tail_sampling`, `decision_wait: 10s` | 89.0 to 92.9% | 0.7 to 2.0% | 9.3 to 10.4 s |
| `tail_sampling`, `decision_wait: 30s` | 97.6 to 100% | 0 to 1.2% | 29.3 to 30.4 s |

On a capture of the OpenTelemetry demo, 96.3% are whole, late records complete the rest, and 0.24% are held to the limit.

The cost of holding was measured with generated OTLP, at 250,000 spans a second on 8 collectors and 2 assemblers.

| Scenario | CPU a span, with `--hold 0s` | With the defaults | Longest wait, with the defaults |
|---|---|---|---|
| `sdk-sale`, 1 trace in 200 failing | 0.72 to 0.80 µs | 0.74 to 0.86 µs | 6.6 s |
| The same at 2M spans/s on 64 collectors, for 25 s | | 0.71 to 0.76 µs | 7.4 to 7.6 s |
| `sdk-resent`, 2% of requests sent twice | | 0.79 to 0.89 µs | 6.5 to 6.6 s |
| `sdk-leaked-id`, one trace ID on a tenth of 320,000 spans/s | | 1.5 to 1.8 µs | 8.4 to 9.1 s |
| `sdk-burst`, 1 in 5 failing | 5.4 to 6.0 µs | 5.9 to 7.3 µs | 8.6 to 9.6 s |
| `sdk-timeouts`, 1 in 5 timing out | 7.5 to 8.1 µs | 10.1 to 10.9 µs | **11.2 s** |

The waits in the last three rows are of runs of 35 s. Since then, windows are split among the assemblers sooner. A burst of timeouts that
lasts 20 s now waits at most 7.2 s, for 14% more CPU. A single run of 70 s also waited at most 7.2 s, where earlier ones had waited up to 27 s, and took
13.6 µs a span. In a burst, 250,000 spans a second keep one to two assemblers busy, so a larger cluster needs more of
them than the default. [The journal](whole-traces-measured.md) has all runs, their commands, and the causes.

## Kafka

With OTLP at the sale's 2M spans/s and a reach of 5 s, **both scenarios miss the aim of 6 s for the 99th percentile**. These are single
runs on 32 cores that also ran the broker and the generator. Every answer was right. The generator did not keep its schedule, so
`kafka-16` says little about the full rate.

| Scenario | Spans/s delivered | Wait, p99 | Longest wait |
|---|---|---|---|
| `kafka-16`, 16 partitions | 1.06M | **7.34 s** | 7.79 s |
| `kafka-512`, 512 partitions | 1.88M | **6.51 s** | 7.55 s |

The other figures are of virtual machines of 8 cores.
[The journal](engine-measurements.md) has every run.

| Scenario | Figure | Measured | Aim |
|---|---|---|---|
| `kafka-16 --rate 500000` | Wait, p99 | 5.55 to 5.63 s | 6 s |
| `kafka-512 --rate 500000` | Wait, p99 | 5.66 to 6.50 s | 6 s, missed in one run of four |
| `kafka-idle`, 512 partitions | CPU of all nodes | 1.9 to 2.3% of a core | 5% |
| `kafka-backlog` | Times fetched | 1.1 to 1.7 | 3 |
| The same with 64MiB collectors | Times fetched | 1.9 to 2.0 | 3 |
| `kafka-failing-backlog`, with either budget | Times fetched | 2.1 to 2.2 | 3 |

In the run that missed, the generator itself fell 1.8 s behind. A backlog of 20M spans is read at 1.0 to 2.1M spans a second,
where the broker serves 2.0 to 2.2M to plain consumers. On 32 cores, three runs gave 2.8, 4.9 and 5.0M, against an aim of 5M.
If one trace in five fails and there are only two collectors and
two assemblers, it is read at 0.3M, or at 0.15M if the assemblers have 64MiB. That time is in proportion to the backlog.

After a restart on streams that go on (`kafka-failing-restart`, at 100,000 spans/s on 32 cores), every trace is out within 15 s, but the
topic is fetched **3.9 times, which misses the aim of 3**. At 40,000 spans/s on 8 cores, 99% of traces are out within 20 s for a backlog of 2M
spans, and 31 s for 4M. With two collectors of 64MiB that takes 69 and 77 s, and the topic is fetched **4.7 times, which misses the aim of 3**. Give collectors enough
memory for the indexes of half a minute of traffic; they log a warning if they have too little.

## Faults

One run of each of the 41 scenarios of `etg-lab bench faults`, on virtual machines of 8 cores.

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

## Uneven load

Three runs of 6 s each, at 9a17a12. Two such runs of the even sale cost 290 and 319 ns a span.

| Scenario | Wait p99 (s) | ns a span | F | Reads |
|---|---|---|---|---|
| `long-lines` | 0.42 to 0.43 | 382 to 401 | 4.1 to 5.2 | 1.01 |
| `giant-traces` | 0.51 to 0.54 | 341 to 370 | 6.8 to 6.9 | 1.10 |
| `one-failing-stream` | 0.42 | 273 to 284 | 5.1 to 5.2 | 1.01 |
| `sequential-ids` | 0.42 | 282 to 314 | 5.0 to 5.3 | 1.01 |
| `similar-ids` | 0.42 to 0.43 | 303 to 314 | 5.5 to 5.7 | 1.01 |

## The highest live rate

16M spans/s, with a p99 wait of 0.34 s, on 2.9 cores (`etg-lab bench sale --rate 16000000 --seconds 4`). That is the limit of the
generator: asked for 24M or 32M it delivered 16.4M, and the wait stayed below 0.4 s. The cluster's own limit lies between that
and the backlog's 42M.

## On many machines

Measured at 0f47193 on up to 42 virtual machines of 8 cores, with mutual TLS and an S3 store. Traffic between them went through
software tunnels that use their cores, and their speeds differ. Streams are files in memory, at 125,000 lines/s, eight to a
machine with their 32 collectors. Each column is one run of 62 s, and **every answer was checked, and right**.

| Spans a second, as fed | 2.00M | 8.00M | 31.9M | Aim |
|---|---|---|---|---|
| Machines, collectors, assemblers | 5, 64, 4 | 12, 256, 16 | 42, 1,024, 64 | |
| Wait: p50, p99, max (s) | 0.38, 0.65, 0.90 | 0.39, 0.68, 0.90 | 0.55, **1.07**, 1.37 | p99 under 1, missed at 32M |
| p99 without the first 5 s | 0.53 | 0.61 | 0.89 | |
| CPU a span, all nodes | 222 ns | 218 ns | 243 ns | 1.5 times; it is 1.1 |
| Bytes a span to and from collectors | 1.49 | 1.59 | 1.76 | 1.5 times; it is 1.2 |
| Largest collector, assembler (MB) | 22, 33 | 23, 60 | 25, 166 | 512 |
| The planner's process, in cores | 0.06 | 0.10 | 0.24 | |
| Busiest machine of streams (mostly the generator), of assemblers | 26%, 5% | 46%, 8% | 49%, 11% | |

**A burst at 32M spans/s**: one trace in five failed for 5 s, and 1.3 s into it a machine died that held 16 collectors and a second
copy of eight streams. All 2,045,179 traces were right, and the last of the burst was in the store 4.1 s after its end. But
**the one reader showed them up to 13.4 s late**, as they are 8.5 GB of text. In the worst second a machine of streams was 77%
busy, and one of 9 assemblers 70%. A longer burst was not run, and the cluster did not quite keep pace with this one.

**The sale on Kafka**, with three brokers on 15 machines, went through losses of power, partitions, delay, a clock jump, and a machine
destroyed and replaced. No trace was lost, repeated or partial in any run. The aim is that the loss of a machine makes no wait exceed 10 s.
With Kafka's default reach of 5 s, it cost 7.8 to 9.7 s on quiet machines. **At 9a17a12 it ran on machines whose brokers were short of CPU, and there it
missed**: 9.6 to 13.4 s with lines, and up to 17.9 s with OTLP, which waited 11 s with no fault. 80 ms of delay with 1% loss cost up to 21.5 s.
With a reach in lines, at an earlier commit, the loss of a machine cost at most 6.6 s.

[The journal](many-machines.md) has the commands, each fault's wait, and the runs that went badly.

## Growth on one machine

![CPU and bytes a span against the number of collectors](performance/growth.svg)

```sh
M=lab/scripts/measure
{ $M; for n in 16 64 256 1024; do for s in sale burst; do
  $M "$s $n: $s --streams $((n / 4)) --rate 4000000 --seconds 6"; done; done; } > journal/performance/growth.csv
lab/scripts/plot
```

The total rate is fixed, so with 256 streams each moves at an eighth of the sale's pace. The reach then takes 1.3 s to pass,
the p99 wait is 2.9 s (3.6 s in a burst), and a window gathers 3.6 times what it owns, against 2.6 at the sale's pace. Starting
1,040 processes is in the figures too.

A burst of 30 s at 1,024 collectors cost 2,413 ns a span and moved **3.6%** of the streams beyond the failing traces. That is
all traffic, with scans, cursors and headers; the aim of 3% is for the IDs alone. Counted apart with a temporary tally at c60a8c4,
they were **2.1%** of the streams: fingerprints 1.7%, filters 0.24% and error IDs 0.16%. That was one run of 60M spans on a busy
machine, where the feed fell behind, waits reached 21 s and all traffic beyond the failing traces was 8%.

**The next bottleneck is calls: every shard calls every stream's collectors** two or three times, and both counts grow with the
cluster. On paper, from the costs above:

- A collector's scanning does not grow. At 32M spans/s each of 1,024 scans 31,000 spans a second.
- Without a burst, all assemblers together cost 181 ns a span at 1,024 collectors. Were it all the planner's, its one thread
  would end at 5.5M spans/s. But that cost is for each call, not each span: at 32M spans/s there are five windows a second for
  today's one, so about 3.6 cores over 16 assemblers. The planner's own share is 1,300 to 2,600 scans a second, at an estimated
  0.1 to 0.2 ms each. It ends near 1,000 streams, where each scan's list of all streams' positions also becomes dear.
- In a burst assemblers cost 863 ns a span, which at 32M spans/s is 28 cores, and a window has some 9 shards for today's 6.
  **The default of 16 assemblers would fall behind**; it takes `--assemblers 48` or more. The run above had 63.
- Calls in a burst grow with the square of the rate. Near 1,000 streams a call fetches only 30 kB and costs more than its
  spans. There the design ends, and pulls would need a tier that merges the collectors of several streams.

## At b13376e

These are from the middle of the fixes, at 2M spans a second on the same kind of machine.

**Files.** 16 streams, 64 collectors and 4 assemblers, for 10 s. Each figure is the median of three runs on an idle machine.

| Scenario | Wait, p99 | Longest wait | CPU a span | Largest node |
|---|---|---|---|---|
| `sale` | 0.41 s | 0.43 s | 283 ns | 30 MB |
| `burst`, in which one trace in five fails | 0.56 s | 0.65 s | 683 ns | 83 MB |

**Realistic OTLP through receivers.** 4 receivers, 16 collectors and 8 assemblers on a folder, for 15 s. These are medians of three runs too. The aim for the longest wait is 10 s.

| Scenario | Wait, p99 | Longest wait | CPU a span | Largest node |
|---|---|---|---|---|
| `real-sale`, in which one trace in 200 fails | 7.5 s | 7.7 s | 1,733 ns | 300 MB |
| `real-burst`, in which one in five fails | 7.9 s | 8.3 s | 4,324 ns | 331 MB |
| `real-leaked-id`, with one trace ID on a tenth of all spans | 8.7 s | 9.0 s | 2,709 ns | 319 MB |
