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
all. In lines it is exact; in time it is up to two cuts, about 2 s, too generous.

`crates/core/tests/time_and_horizon.rs` checks, in 3,000 worlds whose traces spread over ten times the reach, that each
span of a failing trace is in its one trace or in one late record.
