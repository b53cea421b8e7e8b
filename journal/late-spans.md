# Late spans

**Problem.** Producers will break the reach. In a capture of the OpenTelemetry demo, the 99th percentile of a trace's
spread is 4.9 s and the longest is 131 s. Without a rule, a late span is dropped in silence, and a late error span makes
a second, partial trace.

Looking further **back** costs no waiting, so windows gather from a **horizon** before what they own. That brings early
spans in, and lets a late error cede to the earlier one. But then the late error's span is in no output at all.

## Options

1. **A second pass in window order**, which keeps the IDs that were output within the horizon and the spans output for
   them. It extends the horizon from each late record. It is also the first state in the system that depends on order:
   it needs its own progress marks, takeover and recovery, and reads the store back.
2. **Make lateness a function of the plan, like all else.** Call **fresh** what a window gathers and no earlier one did.
   A trace with an error **behind** this window was output by an earlier window, which cannot have seen anything fresh.
   So its fresh spans are late. Each line is fresh in exactly one window, so each late span is recorded once. **Chosen.**

The assembler has the IDs from behind already, for ceding. Option 2 adds one pull, of fresh lines only, which returns
nothing while the reach is kept. Late records go into the same part as the window's traces, so they are published,
checked and repaired with them.

**A wrong first try** on paper was to look for late spans in what a window *owns*. Whether such a span was output then
depends on which window had the trace's first error, and that error may lie just beyond this window's horizon while a
second lies within it. Spans were lost in that gap. With fresh lines there is nothing to ask: any error behind will do.

Errors at 0, 4 and 8 minutes with a horizon of 5 give one trace and two late records, as each is within the horizon of
the one before. The horizon runs from errors only: a healthy span 6 minutes after the last error is not seen. An error
that late starts a second trace, which may repeat spans of the first.

## Telling the user

Each part counts its late records, and its traces that stretch beyond the reach. For a late record the assembler pulls
the trace once more, only to see where it began. The log and `etg cat` then name a reach that would have covered them
all. In lines it is exact; in time it is up to two cuts, about 2 s, too generous. It can be too short in two cases: a chain
of errors longer than the horizon, whose beginning is out of sight, and time that a fault took from the store's clock.

`crates/core/tests/time_and_horizon.rs` checks, in 3,000 worlds whose traces spread over ten times the reach, that each
span of a failing trace is in its one trace or in one late record.

## What a horizon costs

Every window probes all fingerprints within the horizon. Measured on one live file of lines, with two collectors at 31,250
spans/s each, two assemblers and a reach of 5 s, over 30 s once the horizon was full. Then one collector was killed, and
the other read its share again. A healthy pause in the output is 1.0 s. One run each, on a machine loaded to three times
its cores and more. The first figure is for the sale, the second for a burst.

| Horizon | Budget | CPU-s a million spans, all nodes | Collector's peak, MiB | After the kill | Longest pause then, s |
|---|---|---|---|---|---|
| 0 | 512MB | 0.28, 0.64 | 21, 28 | 23, 32 | 1.2, 1.1 |
| **30 s** | 512MB | 0.37, 0.78 | 28, 35 | 37, 50 | 1.5, 1.3 |
| 1 min | 512MB | 0.44, 0.98 | 35, 47 | 51, 68 | 1.6, 1.7 |
| 5 min | 512MB | 1.08, 4.99 | 96, 127 | 174, 217 | 2.5, 3.9 |
| 30 s | 64MiB | 0.38 | 29 | 33 | 1.2 |
| 1 min | 64MiB | 4.69, 6.17 | 33, 36 | 34, 36 | 1.7, 2.5 |
| 1 min | 96MiB | 0.45 | 37 | 47 | 2.3 |
| 0, with a reach of 5 min | 512MB | 3.53 | 318 | 336 | 15.2 |

The last row is of the test profile's build. Its index needs 150 MB, but the load made the collectors stand in for each
other 16 times, so each held most of both shares. Its takeover reads ten minutes of the stream again.

**The default was a minute, and is now 30 s**, which costs about a third more than none. On Kafka, a whole machine's share of a
minute [could not be read again within the 10 s](catching-up.md#measured). Five minutes costs four to eight times as much, and in an earlier run its takeover paused the output for 10 s.

**What does not fit is read again in every window.** At 64MiB a minute at this rate is right and within the budget, but the
streams are read 36 times, and the collector says so. Give 96MiB, or 30 s. Before the cache dropped its earliest block
rather than the least recently used, it was 113 times. OTLP needs a larger index, and is not measured here.

`etg-lab bench by-time late-spans --streams 2 --rate 250000 --seconds 20` waited at most 6.2 s. In the second, one stream's
producers fall 10 s behind: 1,769 spans came in 151 late records, none was lost, and the reach named was 11.2 s. The
capture, played into six Kafka partitions at ten times its speed with a reach of 0.5 s (`program`: `capture`), gave its
1,258 traces once each, with 163 of their 8,072 spans in 53 late records.
