# NZ5. Without any low watermark, `etg accept-gap` reports false losses

**Status:** open

**Found by** an independent check of the operator's tools.

**How it showed.** After `low-watermarks/` was deleted, the command gave up 67 parts that retention had deleted, and rebuilt 350 expired traces. Nothing that was kept was lost.

**Cause.** An empty folder means that retention has never run.

**Not tried.** The command could take the oldest plan for the watermark. It would then hide a real loss of the oldest windows in a store without retention.

**Tests.** The case NZ5.
