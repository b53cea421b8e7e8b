# FE8. A follow-up is learned from too few traces, and holds whole ones

**Status:** open

**How it shows.** In 5 of 13 runs of `upgrade-swap` and `upgrade-mixed-chaos` at 1c7037c8, some whole traces waited for the hold of 60 s while the status said `flowing`.
In two of those, 9 and 26 were marked `hold_expired`, and `etg show` said "It lacks the span that follows server". This is what is left of [FU1](fu1-late-follow-ups-hold-whole-traces.md).

**What the plans show.** Three of those runs kept their plans. In each, the verdict on one follow-up changed 50 to 73 s after version 15 had begun. A fourth run had neither such a change nor a needless hold.

| Scenario and seed | From `Answered` to | Result |
|---|---|---|
| `upgrade-swap`, 90417732 | `Slow` | Seven traces waited |
| `upgrade-mixed-chaos`, 90417734 | `Slow` | Traces waited |
| `upgrade-mixed-chaos`, 90417731 | `Usual`, which lasts for a day | Nine waited and were marked |

**Likely cause.** This was read and not measured. Each service's failing server span has a signature of its own, and the sample hardly meets it. Some of those spans have a child in another service, and a few a late one.
`planner/src/learning/history.rs` compares that share with a quarter and with three quarters at every tally, from ten traces on. Among many signatures, one passes by chance.

**Tests.** Those scenarios of `lab/checks/receivers/run`, with `PREVIOUS_ETG` set. A seed does not decide it.
