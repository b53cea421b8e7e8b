# NZ5. Without any low watermark, `etg accept-gap` reports false losses

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** After `low-watermarks/` was deleted, the command gave up 67 parts that retention had deleted, and rebuilt 350 expired traces. Nothing that was kept was lost.

**Cause.** An empty folder means that retention has never run.

**Fix.** The first low watermark, which is written once, has a copy in `spares/`. `etg accept-gap` restores it, and then finds the newest from the oldest part, as it did when only that one was lost. `etg repair` refuses until then.
The class sampled had the same flaw. Nothing implies its watermark, so each of those gets a copy, at two more requests for each step of its retention.

**Options not taken.** Taking the oldest plan for the watermark would hide a real loss of the oldest windows in a store without retention. A copy of each low watermark would cost requests in every store.

**Tests.** `gaps::a_lost_low_watermark_is_written_again`, `the_low_watermarks_of_both_classes_come_back_…` in `etg-store`, and the case NZ5.
