# Whole traces, measured

**Problem.** The rule for holding traces was [chosen with a model](when-a-real-trace-is-over.md). This entry holds the
real program against the targets, compares it with the Collector's `tail_sampling`, and measures what holding costs.

**Result.** With default settings, 99.3 to 100% of the two shops' failing traces are whole at their first output, late
records complete all the others, and the 95th percentile wait is 6.4 s. Holding adds about a tenth to the CPU of a sale,
and a quarter or more in a burst. A burst of timeouts at 250,000 spans a second missed the aim of 10 s.
With [more shards](#more-shards-for-windows-that-hold-traces), one of 20 s waits at most 7.2 s. Longer ones have not been run again.

## How whole, and how soon

A trace is **whole** if its first output has every span that ever reaches the streams. Its **wait** runs from the arrival
of its last span until `etg cat --follow` printed it, and is given for whole traces only. "Before" is commit 04489a2 with
its defaults, a reach of 5 s and a lookback of 30 s. "After" has a reach of 6 s, a hold of 60 s and a lookback of 5 minutes
(commit e2b4d84, or the merge just before it). On the shop, its bank is named as a silent peer.
[The model's entry](when-a-real-trace-is-over.md#the-data) describes the three sources of spans.

Each row is one run. They ran side by side on a machine of 32 cores that was heavily overloaded by other work.

| Spans | Sampler | Failing traces | Whole | Completed later | Never completed | Held to the limit | Wait p50 | Wait p95 |
|---|---|---|---|---|---|---|---|---|
| Trial | `etg` before | 1,871 | 77.28% | 22.72% | 0.00% |  | 3.0 s | 5.7 s |
|  | **`etg` after** | 1,871 | 99.31% | 0.69% | 0.00% | 0.00% | 6.2 s | 6.4 s |
|  | `etg` after, through Kafka | 1,871 | 99.31% | 0.69% | 0.00% | 0.00% | 6.2 s | 6.4 s |
|  | `tail_sampling`, 10 s | 1,871 | 92.94% | 6.36% | 0.69% |  | 6.4 s | 9.3 s |
|  | `tail_sampling`, 30 s | 1,871 | 100.00% | 0.00% | 0.00% |  | 26.1 s | 29.3 s |
| Shop, seed 1 | `etg` before | 2,473 | 76.83% | 20.74% | 2.43% |  | 4.2 s | 5.8 s |
|  | **`etg` after** | 2,473 | 100.00% | 0.00% | 0.00% | 0.24% | 6.3 s | 6.4 s |
|  | `etg` after, bank not named | 2,473 | 100.00% | 0.00% | 0.00% | 5.10% | 6.2 s | 55.3 s |
|  | `tail_sampling`, 10 s | 2,473 | 88.96% | 9.02% | 2.02% |  | 7.0 s | 9.9 s |
|  | `tail_sampling`, 30 s | 2,473 | 97.57% | 1.21% | 1.21% |  | 26.2 s | 29.9 s |
| Shop, seed 2 | `etg` before | 2,474 | 71.71% | 25.87% | 2.43% |  | 4.6 s | 5.8 s |
|  | **`etg` after** | 2,474 | 99.92% | 0.08% | 0.00% | 0.20% | 6.2 s | 6.4 s |
|  | `tail_sampling`, 10 s | 2,474 | 90.42% | 8.08% | 1.50% |  | 8.5 s | 10.4 s |
|  | `tail_sampling`, 30 s | 2,474 | 97.57% | 1.21% | 1.21% |  | 26.4 s | 30.4 s |
| Shop, seed 3 | `etg` before | 2,472 | 71.84% | 25.73% | 2.43% |  | 3.6 s | 5.7 s |
|  | **`etg` after** | 2,472 | 99.80% | 0.20% | 0.00% | 0.24% | 6.2 s | 6.4 s |
|  | `tail_sampling`, 10 s | 2,472 | 90.98% | 7.28% | 1.74% |  | 6.5 s | 9.4 s |
|  | `tail_sampling`, 30 s | 2,472 | 97.57% | 1.21% | 1.21% |  | 26.2 s | 29.4 s |
| Demo | `etg` before | 1,258 | 96.26% | 3.66% | 0.08% |  | 5.0 s | 5.2 s |
|  | **`etg` after** | 1,258 | 96.26% | 3.74% | 0.00% | 0.24% | 6.3 s | 6.4 s |
|  | `tail_sampling`, 10 s | 1,258 | 96.50% | 3.50% | 0.00% |  | 9.8 s | 10.7 s |
|  | `tail_sampling`, 30 s | 1,258 | 98.89% | 1.11% | 0.00% |  | 29.7 s | 30.7 s |
| Live shop, seed 1 | **`etg` after** | 2,473 | 99.88% | 0.12% | 0.00% | 0.32% | 6.2 s | 6.4 s |
| Live shop, seed 2 | **`etg` after** | 2,474 | 99.80% | 0.20% | 0.00% | 0.24% | 6.2 s | 6.4 s |
| Live shop, seed 3 | **`etg` after** | 2,471 | 99.88% | 0.12% | 0.00% | 0.24% | 6.2 s | 6.4 s |

```sh
cargo build --release -p etg -p etg-lab && PATH=$PWD/target/release:$PATH
etg-lab shop --duration 5m --seed 1 --capture shop1.zst -- --silent-peer localhost
etg-lab replay shop1.zst -- --silent-peer localhost          # add --into kafka for a topic
etg-lab replay shop1.zst --etg OLD_BUILD -- --reach-time 5s
etg-lab replay shop1.zst --tail-sampling 10s
etg-lab replay --untimed astronomy-oteltraces.zst
```

- **The targets are met**: 99% whole on both shops, the rest completed by late records, a 95th percentile under 8 s, and
  under 1% of the demo held to the limit. No run of the new program had a violation.
- **The model was right** about the trial (99.31%) and the demo (0.24% held) to the last digit. It was too cautious about
  the engine's own delay, which it put at 0.5 s. The measured 95th percentile is the model's 6.4 s.
- **A silent peer must be named.** Otherwise one trace in twenty of the shop waits for the whole hold.
- **The hold does nothing for the demo**, whose partial traces show no sign of being unfinished. There, `tail_sampling`
  at 30 s has more whole traces than `etg`, and so it has on the trial. The price is a wait of 30 s for every trace.
  The demo's arrival times are estimates. The old program output some of its traces twice, and failed the check.
- **`tail_sampling` loses traces.** It decides a fixed time after a trace's *first* span, so it drops a trace whose error
  comes later: 13 of the trial's and 37 to 50 of each shop run at 10 s, and the 30 slow requests of each shop run at 30 s.
  Once it has kept a trace it passes later spans on at once, which the table counts as completed later.

The Collector was version 0.165.0 in a single process. It got the spans directly over HTTP, and had room for all traces.

## What holding costs

The traffic is the generator's [realistic OTLP](realistic-traffic.md) in files: 70 s at 250,000 spans a second, for 8 collectors
and the default of 2 assemblers. That is the load of each collector in the whole sale. In the sale 1 trace in 200 fails, and in
the burst 1 in 5. In "timeouts", each failure of that burst is a timeout whose callee runs on for 12 to 20 s.

The table has the range of three runs with fresh seeds, at commit e2b4d84. Five or six runs at a time shared a virtual
machine of 32 AMD EPYC cores that did nothing else, so the CPU times are best compared with each other. **Every answer was
checked, and right.** Waits run from a trace's last span. CPU is in seconds for a million spans, of all nodes.

| Traffic | Hold | Lookback | CPU | Of that, assemblers | Wait p50 (s) | Wait p99 (s) | Longest wait (s) | Store (MB) |
|---|---|---|---|---|---|---|---|---|
| Sale | 0 s | 30 s | 0.72 to 0.80 | 0.16 to 0.18 | 4.5 to 4.7 | 6.5 | 6.5 | 15 to 16 |
| | 60 s | 30 s | 0.77 to 0.89 | 0.19 to 0.21 | 6.3 | 6.5 | 6.6 | 16 to 17 |
| | 60 s | 5 min | 0.74 to 0.86 | 0.19 to 0.21 | 6.3 | 6.5 | 6.6 | 16 to 17 |
| Burst | 0 s | 30 s | 5.4 to 6.0 | 3.3 to 3.5 | 5.8 to 8.4 | 8.2 to 11.6 | **10.3 to 12.6** | 637 to 656 |
| | 60 s | 30 s | 6.7 to 7.5 | 4.2 to 4.5 | 7.4 to 10.4 | 9.9 to 14.1 | **12.2 to 16.7** | 645 to 666 |
| | 60 s | 5 min | 6.6 to 7.3 | 4.2 to 4.4 | 7.4 to 10.1 | 9.6 to 13.5 | **11.8 to 15.9** | 645 to 666 |
| Timeouts | 0 s | 30 s | 7.5 to 8.1 | 4.5 to 4.6 | 7.2 to 7.6 | 9.0 to 9.4 | **9.7 to 10.4** | 670 to 690 |
| | 60 s | 30 s | 10.4 to 10.7 | 6.9 to 7.0 | 11.5 to 14.7 | 20.0 to 23.1 | **21.7 to 25.5** | 1,897 to 1,998 |
| | 60 s | 5 min | 10.5 to 10.9 | 7.1 | 11.2 to 14.8 | 21.2 to 24.6 | **22.8 to 27.4** | 1,905 to 2,016 |
| Sale, 2% sent again | 60 s | 5 min | 0.79 to 0.89 | 0.20 to 0.22 | 6.3 | 6.5 | 6.5 to 6.6 | 16 to 17 |
| Sale, leaked ID | 60 s | 5 min | 1.5 to 1.8 | 0.65 to 0.87 | 6.3 to 6.4 | 8.5 to 9.2 | **10.3 to 11.0** | 395 to 405 |

```sh
etg-lab bench sdk-sale sdk-burst sdk-timeouts --seconds 70 -- --hold 0s --lookback 30s
etg-lab bench sdk-sale sdk-burst sdk-timeouts --seconds 70 -- --hold 60s --lookback 30s
etg-lab bench sdk-sale sdk-burst sdk-timeouts sdk-resent --seconds 70
etg-lab bench sdk-leaked-id --seconds 70 --rate 320000 --collectors 10
```

- **The hold adds 7 to 13% to the sale's CPU, 24 to 26% to the burst's, and 32 to 39% with timeouts**, comparing runs with the
  same seed. Most traces are pulled twice: when their error is a reach old, and again when their last span is.
- **With timeouts, the hold makes every trace whole.** Without it, some 955,000 spans came out in about 275,000 late records.
  With it there was none. The store is three times as large, because it has snapshots of the traces that are still arriving.
- **The longer lookback cost nothing here**, but a run of 70 s fills less than a quarter of it.
  [The long lookback](long-lookback.md) has its own measurements.
- **Requests that are sent again cost nothing.** The copies came 10 s after their originals, which is beyond the reach.
  No trace had a span twice, and no late record was expected or needed.
- **A leaked trace ID**, on a tenth of 320,000 spans a second, doubles the CPU for each span. Its 2 million later spans all came out in late records.
- No assembler took more than 150 MB, and no collector more than 84 MB.

The generator's third parties send no spans, and the scenarios name them as silent peers. Without that, 5 of a burst's
17,498 traces were held until the streams ended, each for a failed call to a third party that had lasted over 100 ms.

### The waits over 10 s

A wait includes the time that the one `etg cat --format lines` takes to print. That took about 15 µs for each span, because it
decoded the whole resource of each. In the burst it used a full core and fell behind, with or without the hold. With the
leaked ID, it took some 2.5 s over the first output of that trace, while all other traces queued behind it. It now decodes
only the two attributes of the resource that a line shows, which has halved its CPU time.

These runs are of commit 3f21ff6, with that change and default settings, on the same kind of machine. They are **shorter**:
35 s, and 25 s for the last two rows. A cluster that falls behind steadily therefore looks better here than above.

| Traffic | Runs | CPU | Wait p50 (s) | Wait p99 (s) | Longest wait (s) |
|---|---|---|---|---|---|
| Sale, leaked ID | 3 | 1.5 to 1.7 | 6.3 | 7.0 to 7.4 | 8.4 to 9.1 |
| Burst | 3 | 5.9 to 7.2 | 7.0 to 7.3 | 7.6 to 8.4 | 8.6 to 9.6 |
| Timeouts | 1 | 10.1 | 8.7 | 10.8 | **11.2** |
| Timeouts, 4 assemblers | 1 | 10.3 | 8.6 | 12.2 | **13.0** |
| The whole sale: 2M spans/s, 64 collectors | 3 | 0.71 to 0.76 | 6.3 to 6.4 | 6.9 to 7.1 | 7.4 to 7.6 |
| Sale from Kafka, 250,000 spans/s | 3 | 2.1 to 2.5 | 6.4 | 6.7 to 6.8 | 6.8 |

```sh
etg-lab bench sdk-leaked-id --seconds 35 --rate 320000 --collectors 10
etg-lab bench sdk-burst sdk-timeouts --seconds 35
etg-lab bench sdk-timeouts --seconds 35 -- --assemblers 4
etg-lab bench sdk-sale --seconds 25 --rate 2000000 --streams 16 --collectors 64
etg-lab bench sdk-sale --seconds 25 --kafka
```

All those answers were right. Two more runs of each row of timeouts were stopped after 98 s, the time allowed for a run and
its check together, and gave no figures. On an overloaded machine, two runs of 20 s with the leaked ID waited at most 10.9 and 11.1 s
before the change, and 8.9 and **10.8 s** after it. There, 25 s of the burst waited at most 12.8 s before and 9.8 s after,
and 25 s of timeouts **14.8 s** after it, with two assemblers as with four.

### More shards for windows that hold traces

Four assemblers did not shorten the waits in a burst of timeouts. Windows that may hold traces are assembled one after
another, and a window had one shard until it expected 32 MB of output, so most assemblers had nothing to do. The planner
also did not count the held traces that are pulled again. Since commit 397a832, such a window gets a shard for each 4 MB of
work, up to one for each assembler, and each held trace counts as 600 bytes. Both figures are estimates; no others were tried.

"Before" is the parent commit, f431fd1. The two took turns on 32 cores, with 20 s of traffic. All answers were right.

| Machine | Assemblers | Commit | Runs | CPU-s for 1M spans | Wait p50 (s) | Wait p99 (s) | Longest wait (s) |
|---|---|---|---|---|---|---|---|
| Quiet | 4 | Before | 3 | 11.9 to 12.0 | 7.2 to 7.5 | 8.7 to 9.5 | 9.0 to 9.99 |
| | | After | 3 | 12.7 to 13.8 | 6.5 to 6.6 | 6.8 to 6.9 | 7.0 to 7.1 |
| Busy | 4 | Before | 3 | 12.4 to 12.9 | 7.3 to 8.4 | 8.1 to 10.9 | 8.4 to **11.4** |
| | | After | 3 | 14.5 to 15.0 | 6.5 to 6.6 | 6.9 to 7.0 | 7.1 to 7.2 |
| Busy | 2 (default) | Before | 1 | 11.3 | 8.8 | 11.9 | **12.4** |
| | | After | 1 | 16.1 | 6.7 | 7.1 | 7.2 |

```sh
etg-lab bench sdk-timeouts --seconds 20 --seed 1 -- --assemblers 4   # on the busy machine, seeds 1 to 3
etg-lab bench sdk-timeouts --seconds 20 --seed 1
```

The change is kept: the wait is now within about a second of the reach. It costs CPU, 14% more by the medians on the quiet machine,
and 43% more in the one pair of runs with two assemblers. The likely reasons are that every shard calls every collector,
and that windows which finish sooner are more numerous.

## What is still open

- **A burst of timeouts that lasts longer than 20 s was not run with more shards**, nor were the other scenarios. Before that change, the
  assemblers needed 7 CPU-s for a million spans, so two were nearly saturated at this rate, and they need more now. Expect a long burst to need four.
- **By its CPU alone, a burst at 2M spans/s needs 7 to 10 cores of assemblers**, where the default is 4 assemblers. It was not run.
- **The first output of a leaked trace still delays all others by 2 to 3 s**, once. That output holds all the trace's spans
  so far, so the delay should grow with the rate, and with the time for which the ID leaked before its first error.
- A pulled span carries its whole resource, so even without the hold the nodes exchange about five times the bytes of the failing spans.

## A longer burst, after windows were split sooner

One run of `etg-lab bench sdk-timeouts --seconds 70`, with the default of 2 assemblers, output all 169,622 traces right. The wait was
6.6 s at the median, 7.0 s at the 99th percentile and 7.2 s at most. It took 13.6 CPU-s for a million spans, against 10.5 to 10.9
before, though on another machine. The plain burst was not run again.
