# A long incident

**All changes below were undone**, and only the fourth is back. They are f23a4a5d to a2ebb225. With them, a backlog in Kafka was fetched 3.3 times in place of 2.2, against a test's limit of 3. Undoing only their changes to searching made it 3.9.
So this page's figures for the new build, and its bounds on memory, do not describe today's code.

**The problem.** Ten minutes of `target-incident` at 2M spans/s [ended 8 minutes behind](twelve-million.md), with steps of over 10 s. Timeouts waited 35 s. And a reading suspected that replies which are fetched ahead could break an assembler's budget.

## What it was

The scale model is one shard at 250,000 spans/s with two collectors, on a machine whose threads waited for a core 40 to 75% of the time. So its waits compare builds and mean little else.

- **The guesses were wrong.** Spans do spill: a shard keeps 750 MB of them, and 50 to 100 MB of that in memory. But writing and reading the files is 6% of the CPU time. The 22,000 rows take 20 MB, and a full lookback's indexes 60 to 70 MB.
- **The shard's one thread was nearly full.** Deciding was two thirds of a step, and most of that was reading and decoding spans. No function but compression had over 7%.
- **Each exposure that ends had every held trace decoded again** ([bug 1200](bugs/1200-held-traces-are-decoded-again.md)). While senders time out, that can be most windows. With a client that breaks ten requests a second, the waits of 7b795f7b grew by 0.5 s a second.
  That fits the long run, in which a Collector timed out for minutes. It is not proven to have been the cause there.
- **A held trace has the record of its snapshot**, so the search for released traces fetched a page of records for each callee that came.
- **While traces wait for senders, all their rows were saved**, in steps of up to 1.5 s.

## The changes

None changes a part.

| | Change | By itself |
|---|---|---|
| 1 | The key of a pending row is not screened, and old records are screened in the background too | Not measured apart from 2 |
| 2 | A pull that is started ahead makes all its calls, and not just the first. No step waits for a search's pull | Not measured apart from 1 |
| 3 | Other threads read and survey the next rows while the step writes, and decompress the replies | They take 19% and 5% of the assembler's CPU time. The step keeps 39% |
| 4 | A row remembers its last survey, and is not woken if that would hold it again | With 1 to 3 and the client that breaks requests: median wait 24.2 to 12.9 s, longest 33.6 to 19.9 s |
| 5 | The newest records stay in memory | 197 reads a second for two shards became 101 for one, in a run eight times as long. So no gain is shown |
| 6 | A flood of rows is saved only when the log is about to drop their blocks | Not measured. A takeover then reads the blocks of the whole wait |

With 1 to 5, ten minutes of the model gave all 933,437 traces, whole and unmarked. The longest wait of each minute of the incident was 16, 12, 13, 21, 26, 14, 11 and 13 s. It rose and fell again.

## At 2M spans/s

One run each on 32 quiet cores, with `--readers store --seed 11`. The earlier figures are of [older builds than 7b795f7b](shards-that-drift.md#measured), so they do not show what these changes gain.

| Scenario | Traffic | Longest wait before | Now: median, longest | Answer |
|---|---|---|---|---|
| `target-timeouts` | 60 s | 35 s | 9.1, 11.4 s | Right |
| `target-late-errors` | 60 s | Over 47 s | 11.0, 27.9 s | Right |
| `target-burst` | 42 s | 11 to 12 s | 8.2, 10.9 s | Right |
| `target-assembler-lost` | 60 s | | 8.1, 10.3 s | Right |
| `target-zone-lost` | 90 s | | 39.8, 53.0 s | **One of 1,117,437 traces had late spans** ([bug 1201](bugs/1201-late-spans-after-a-lost-zone.md)) |
| `target-backlog` | 60 s | 1.55 times the rate | 2.51 times | Right |

All still miss their limits. In the burst, the wait until a plan takes 1.5 s on average and up to 3 s, and a window 0.46 s.

Three alternating runs of `target-timeouts --seconds 24 --seed 12` **show shorter steps, and no gain in waits or CPU time**. All were right. In so short a burst, snapshots and releases hardly overlap. A longer one was not compared.

| | 7b795f7b | With 1 to 6 |
|---|---|---|
| Mean step | 0.231, 0.222, 0.199 s | 0.155, 0.168, 0.153 s |
| Longest wait | 9.94, 9.94, 9.52 s | 9.67, 9.76, 10.13 s |
| Assemblers' CPU for a span | 4.2, 3.8, 3.8 µs | 3.9, 4.4, 4.1 µs |

## The roofline

A kept span has about 750 bytes. Compressing it takes 1.7 µs, and twice that with a snapshot. Decompressing the reply, one walk, hashing and copies take about 1.6 µs. For the incident that is 0.6 µs for each span sent, and assemblers take 2.5 to 2.7.
The rest is spread thin: the allocator has 10%, copies 8%, and a row is visited four times for each of its blocks, mostly with a cache miss. **The total has not fallen.** But a step's own thread now has about 1 µs of it.
The cluster takes 10.6 floors, against an aim of about 5.

Late errors have each record inflated three or four times, at 0.55 µs a span. Collectors took 4.9 µs, which is 80% of their one thread at 167,000 spans/s. That needs more collectors, or threads in them.

A backlog is bound by round trips. A window may own a sixth of what collectors can keep open, about a second of an incident, and its pull takes 0.5 s. After the loss of a zone, eight collectors worked the backlog off at only about the traffic's rate.

## Memory

By arithmetic the suspicion was right: each of eight tables could have five sets of replies waiting, up to 180 MB that no limit counted, and lookups and checkpoints of its own. **No run showed a breach.**
One assembler of 7b795f7b that stood in for all others, with every trace failing and late errors, peaked at 361 of 512 MB with 8 shards, 264 MB with 32, 141 of 220 MB with 4, and 45 of 67 MB with 2.
All tables now share one bound each for waiting replies, lookups and checkpoints, and what waits is taken from the memory for spans.

## Not built

- **More shards.** Sixteen at 2M would add about $260 a month for each million spans/s when calm.
- **Saving held rows at once**, for a quicker takeover. In the model, one of 19,743 rows took 4.8 s, of which 4.1 s was the first deciding, which pulls their spans again. Saving costs about 150 µs a row.
- **Bugs 35, 36 and 181.** The tests of the first two have one thread, and need it three or four times as fast.
