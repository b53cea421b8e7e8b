# When a trace is known to be whole

**Problem.** Two promises pull against each other: all spans of a trace, and output within 10 s of the streams passing
its last span. But no one can see that a span is the last. A root span does not say so: in a capture of the
OpenTelemetry demo, 5,079 of 13,211 traces have no root at all, and work that a request started may outlive it.

All we have is the producers' promise. With an error span at position p and a reach of R lines, another span may yet
come at p + R in any stream. So the trace is whole when **every** stream holds that line or has ended, and not before.

| Lines a second in the slowest stream | Time to move 20,000 lines |
|---|---|
| 125,000 (the sale) | 0.16 s |
| 2,000 | 10 s |
| 0 | never |

Below 2,000 lines a second no system can keep both promises with this reach.

## Options

1. **Flush on a timer**, as most samplers do. It keeps the deadline by breaking the first promise silently, and just when
   it matters: a stream that stalls in an incident is the one that holds the missing spans.
2. **Leave idle streams out**, as stream processors can. The same, with the added trap that a stream which we are not
   reading looks idle.
3. **Wait, and say for what.** A late trace can be noticed and is still right. A partial one looks whole, and sends an
   engineer the wrong way. **Chosen.** After 5 s without a window the log names the slowest stream.

Users with slow streams have these ways out: a smaller reach, if it is true; empty lines, which take positions and act
as a heartbeat; or a promise in time rather than in lines, under which a silence that was really observed counts as
progress.

## What we give up

A trace is provably whole a reach after its *first* span, and we wait a reach after its first *error*, which may be
later. To use the earlier moment, every window would have to be pulled on speculation, and its plan would no longer be
proof by itself. At the sale's rate that would gain less than 0.16 s.
