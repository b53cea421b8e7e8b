# FE6. The store's version rises while older processes are still needed

**Status:** fixed by [a new rule](../when-the-version-rises.md), after the partial fix below

**How it shows.** `upgrade-swap` and `upgrade-mixed-chaos` ran from 436a3c48 to 1c7037c8. No trace in the store was lost, doubled or cut.
A new assembler raises the version as soon as no older receiver is running. It does not look for older readers, or ask why that receiver is away.

| Promise | What happened | Scenario and seed |
|---|---|---|
| R75 | Older exporters exited at the rise. Traces reached the backend up to 33 s late, when those had been replaced | `upgrade-swap`, 576182438 |
| R76 | An older `etg query` did not exit, and only logged that indexing is paused. It answered 404 for 45 traces that were output, gave 5 with too few spans, and called 3 "Still arriving" | The same |
| R18, R22 | The last older receiver was killed, and the version rose 8 s later. That receiver could not start again, and no rollback was left. When the only new one was killed too, nothing took requests for 22 s | `upgrade-mixed-chaos`, 576182437 |

The page of 1c7037c8 would have done the same at the next version, by reading. Since 766b1eba it exits, which does not help a page of 436a3c48.

R46 failed in those runs too, which was [the check's own fault](../changed-tests.md#etg-show-of-an-older-release).

**The fix.** A new assembler now also waits while an older page goes on reporting. So a forgotten page stops the output, and the assembler's log names it. That is the lesser harm, as the page would otherwise deny traces for ever.

| Not done | Why |
|---|---|
| Waiting for older exporters | One that exits loses nothing. Its backend would wait just as long if the output did, and all other readers with it |
| Waiting for an older receiver that is down | It cannot be told from one that is gone, so each upgrade after a kill would wait too. The manual's order avoids the case |
| A page that is paused, or may not write to the store | It leaves no sign |

Each scenario then ran once from 436a3c48, on an overloaded machine, with the seed 576182438.

| Scenario | Result |
|---|---|
| `upgrade-in-order`, which is new and follows the manual | All promises held. The longest wait was 24 s, and an exporter's 4.7 s |
| `upgrade-swap` | R75 and R76 held. 19 traces waited for the hold after the swap, as in [FE8](fe8-follow-up-learned-by-chance.md) |
| `upgrade-mixed-chaos` | R18, R22, R75 and R76 held. After a cut of all nodes for 30 s and a receiver's kill, the wait for senders was up to 20 s longer than R15 allows, and 9 s longer than R10. That was not traced |

With the seed 576182437, which had shown R18 and R22, `upgrade-mixed-chaos` gave the same result. No finding is excused for this bug any more. But those scenarios replace the page last, so they no longer reach the case of the receiver that is down.

**Tests.** `the_version_does_not_rise_beside_an_older_page`, and those scenarios of `lab/checks/receivers/run`, with `PREVIOUS_ETG` set.
