# FE8. A follow-up is learned from too few traces, and holds whole ones

**Status:** partly fixed

**How it shows.** In 5 of 13 runs of `upgrade-swap` and `upgrade-mixed-chaos` at 1c7037c8, some whole traces waited for the hold of 60 s while the status said `flowing`.
In two of those, 9 and 26 were marked `hold_expired`, and `etg show` said "It lacks the span that follows server". This is what is left of [FU1](fu1-late-follow-ups-hold-whole-traces.md).

**What the plans show.** Three of those runs kept their plans. In each, the verdict on one follow-up changed 50 to 73 s after version 15 had begun. A fourth run had neither such a change nor a needless hold.

| Scenario and seed | From `Answered` to | Result |
|---|---|---|
| `upgrade-swap`, 90417732 | `Slow` | Seven traces waited |
| `upgrade-mixed-chaos`, 90417734 | `Slow` | Traces waited |
| `upgrade-mixed-chaos`, 90417731 | `Usual`, which lasts for a day | Nine waited and were marked |

**Cause.** Each service's failing server span has a signature of its own, which the sample hardly meets. In the output of the third run, 40 to 52% of those spans had a follow-up, and 8 to 21% of those without a prompt one got a late one.
`planner/src/learning/history.rs` compared the first share with three quarters at every tally, from ten traces on, and one pass lasts for a day. One service had a run of 27 in 31.

**Fix.** Failing traces make a follow-up usual only if its share is three standard deviations above three quarters. That takes 28 traces if all have it, and 170 if 85% do. Until then, three quarters make it `Slow`, which waits and does not mark, and only while that share lasts.
The first version did not wait then. An independent reading found that a rare span with a follow-up in 85% of its traces, and a late one in 3%, would never have been awaited.
The sample soon has hundreds of traces, so its share need only be that far above a half, which ten in a row are. That bound was tried for failing traces first, on paper, and 27 in 31 pass it.

`Slow` could not end while a late span came every ten minutes, since the prompt ones kept its share above a quarter. Tallies now count those apart, and it ends once under an eighth of the other traces get the span.

**What remains.** Where a fifth of the traces gain by waiting, a quarter do now and then, and the others then wait for the hold without a mark. A stricter bound there would make more traces partial, which is worse than a wait.

**Tests.** `no_follow_up_becomes_usual_by_chance` and the next two in `etg-planner`. The waits show in those scenarios of `lab/checks/receivers/run`, with `PREVIOUS_ETG` set. A seed does not decide it.
