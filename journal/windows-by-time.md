# Windows by time

*This entry describes the first engine. [Cut, index, plan](cut-index-plan.md) says what has changed since.*

**Problem.** Real producers cannot promise a distance in lines: partitions drift apart, fall silent at night, and a
trace's spans arrive over seconds. They can promise that a trace's spans enter the streams within a time T. But whose
clock says when a span entered?

## Options

1. **The spans' own start times.** Hosts' clocks disagree, one span dated next year closes every window, and a silent
   stream never moves its clock. Rejected on paper.
2. **Kafka's record timestamps.** They would give a backlog a time axis. But by default the producer sets them; the
   broker's are wall-clock time, which can jump; silence has none; and files have none. Rejected on paper.
3. **Wall-clock times in the plans.** A planner that takes over with a clock 10 s ahead closes 10 s of windows at once.
4. **What the planner saw, by a clock that can only run slow.** **Chosen.**

In each round the planner notes when it asked and when all had answered. If every stream was read to an end observed
in between, those ends are a **cut**: all that entered before the asking is in it, and all that is in it entered before
the answer. A window may end at a cut once a later round, asked T after that cut's answer, has reached all ends too.
Silence counts only if it was seen. A paused collector makes no cut, so it proves nothing. While scans are behind, the ends are
[measured without reading](catching-up.md), and become cuts when the scans get there.

The times are on **the store's clock**. It runs with the planner's monotonic clock, is saved in each plan, and the next
planner goes on from the saved value. What passes between two planners is lost, so the clock never gains on real time.
Both uses need only that: "at least T has passed" before closing, and "at least this long ago" before forgetting.

A look at the ends that takes five times our patience, or an open Kafka transaction that holds a partition back, counts as an
outage. Its time is not counted and T starts again, since producers could not write either and are retrying. What enters
within that T looks back from before the outage. An outage under about 2 s, or one that only a lost planner saw, earns
producers no more time: what they retry too late becomes a late record.

While a trace may be waiting, a plan saves the clock every 0.6 to 1.2 s, so that a change of planner loses little of it.

## A long look back made plans too long

A plan listed every block that its window gathers: about 50 at a reach of 20,000 lines, but 40,000 for 5 minutes on each
side at the sale's rate, some 12 MB of JSON each second. Merging old blocks would have saved a factor of four to
sixteen, and made a takeover read that much more at a time. Instead, once a plan lists more than 16 blocks of a stream,
later plans **inherit** it: they name it, and list only what is newer. Assemblers keep the inherited plans, so in steady
running each reads one now and then. It needs no new kind of object. Retention must keep what is inherited.

Calls had the same problem, one for each block. A call now covers up to 256 blocks of one collector.

## What it costs

- The wait is T plus up to 1.4 s: cuts are a second apart, rounds 0.2 s. Cutting in every round would save 0.8 s and
  probe each fingerprint five times as often.
- **A backlog that no planner saw come has no times.** All that is found at once lies in one cut, so it is one window, and nothing comes out
  until it is all scanned. It is right at any size, but once its indexes outgrow the collectors it is read again for
  each shard. Producers that can promise a reach in lines as well should give both.
- Where machines have their own copies of a file, a span has entered when it is in every copy.

`crates/core/tests/time_and_horizon.rs` holds this against a model: streams looked at one by one at uneven times, scans
that stop short, time lost, streams added, and every plan rebuilt from what it inherits.
