# FU1: late follow-ups of some traces hold and mark whole ones

**Status:** fixed

This was a regression of 9298b709, and took no fault. An independent check ran `plants-policies` of `lab/checks/receivers` with the seed 932019174.

| Build | Needless marks | Longest wait |
|---|---|---|
| 436a3c48 | 0 | 7.7 s |
| 4156b44f | 32 of 1,367 | 61.6 s |

In `upgrade-swap` it was 479 of 5,401.

## The cause

The plans show the verdict on a follow-up going from `Slow` to `Usual`. The rest was read in `planner/src/learning/history.rs`.

1. A failing span has a signature of its own, which the healthy sample hardly meets. So the released traces are its witnesses.
2. Once a quarter of those have had a follow-up, and one was late, the verdict is `Slow`. The traces without one then wait for the hold.
3. Meanwhile only traces that have one are released. So it seems to come always, and the verdict is `Usual` for a day.

## The same mistake elsewhere

`Usual` lasts for a day, so a share must not be too high even for a moment. Each way of counting was read for that.

| Where | What raised the share | Now |
|---|---|---|
| Callees and follow-ups under `Slow` | The traces with the span were released a hold before the others | A high share must outlast the hold and the reach |
| Callees under `Usual` | The same, at the start of each burst of failures. It renewed the verdict for ever | The same |
| Traces that a policy keeps | They join the sample at their release, so they have the same order | The same, while the verdict is `Slow` |
| Late records | Their traces had faded to 32 by then. After a burst of 1,000 traces, 50 late spans made 100% | These counts fade by time, to half in three minutes |
| The sample | It counts a call at once and its answer later, and had faded to 256 | The same |
| Marked traces | They counted if they had the span, and not if they lacked it. A fault marks all traces for minutes | They count both ways once the span has come. Until then only the answer is noted, and no share |
| Parents | The order of release lowers their share as a burst ends | Unchanged. That can only give `Rare`, which marks its traces and does not last |
| Queues | Nothing: they go by the most consumers in one trace | Unchanged |
| Proxies | Traces with an orphan are released last, which can make half of the recent ones | Unchanged. Slower fading would also find a real proxy later, and that costs whole traces |

The last 32 traces still make a span usual at once, if they were released while it was not awaited and their late records are left out. So a peer that begins to send spans is learned as fast as before.

## The waits

Ending the marks would have left the waits. A quarter of the failing roots had some prompt child in another service, and a few had a late one. That made `Slow`, and the other three quarters waited for nothing.
What waiting gains is the share of late children among the traces that have none after the reach. Where only failing traces speak for a follow-up, a quarter of those must now get one.

**Rejected:** letting only the sample judge follow-ups. A span that hands work over only when it fails, such as one that starts a compensation, would then never be awaited.

**Tests.** `cargo test -p etg-planner --lib learning`, `marked_traces_do_not_count_only_when_they_have_a_span`, and [the seeds from 435000000000 on](../which-spans-to-await.md#names-with-ids).

## Results

With the fix, `plants-policies` has no needless mark and a longest wait of 7.6 s, and `upgrade-swap` has no needless hold.
On a build that may have lacked the change for marked traces, `upgrade-mixed-chaos` with the seed 736963072 marked 189 of 5,652 whole traces `hold_expired`. Two runs with all the changes marked none.
