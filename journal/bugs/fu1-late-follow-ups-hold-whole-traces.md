# FU1: late follow-ups of some traces hold and mark whole ones

This is a regression of 9298b709, and takes no fault. An independent check ran `plants-policies` of `lab/checks/receivers` with the seed 932019174.

| Build | Needless marks | Longest wait |
|---|---|---|
| 436a3c48 | 0 | 7.7 s |
| 4156b44f | 32 of 1,367 | 61.6 s |

In `upgrade-swap` it was 479 of 5,401. Both checks fail until this is fixed, and neither has a line in the expected failures.

## The cause

The plans show the verdict on a follow-up going from `Slow` to `Usual`. The rest was read in `planner/src/learning/history.rs`.

1. A failing span has a signature of its own, which the healthy sample hardly meets. So the released traces are its witnesses.
2. Once a quarter of those have had a follow-up, and one was late, the verdict is `Slow`. The traces without one then wait for the hold.
3. Meanwhile only traces that have one are released. So it seems to come always, and the verdict is `Usual` for a day.

## What to try

Never derive `Usual` from released traces while the verdict is `Slow`. That ends only the marks. To end the waits too, let only the sample make a follow-up `Slow` or `Usual`.
No seed shows this, since [the simulator's spans never share a name](../which-spans-to-await.md#names-with-ids).
