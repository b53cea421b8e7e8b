# FE6. The store's version rises while older processes are still needed

**Status:** open

**How it shows.** `upgrade-swap` and `upgrade-mixed-chaos` ran from 436a3c48 to 1c7037c8. No trace in the store was lost, doubled or cut.
A new assembler raises the version as soon as no older receiver is running. It does not look for older readers, or ask why that receiver is away.

| Promise | What happened | Scenario and seed |
|---|---|---|
| R75 | Older exporters exited at the rise. Traces reached the backend up to 33 s late, when those had been replaced | `upgrade-swap`, 576182438 |
| R76 | An older `etg query` did not exit, and only logged that indexing is paused. It answered 404 for 45 traces that were output, gave 5 with too few spans, and called 3 "Still arriving" | The same |
| R18, R22 | The last older receiver was killed, and the version rose 8 s later. That receiver could not start again, and no rollback was left. When the only new one was killed too, nothing took requests for 22 s | `upgrade-mixed-chaos`, 576182437 |

The page of 1c7037c8 would have done the same at the next version, by reading. Since 766b1eba it exits, which does not help a page of 436a3c48.

R46 failed in those runs too, which was [the check's own fault](../changed-tests.md#etg-show-of-an-older-release).

**Tests.** Those scenarios of `lab/checks/receivers/run`, with `PREVIOUS_ETG` set.
