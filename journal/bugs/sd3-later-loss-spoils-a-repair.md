# SD3. After a loss of saved tables, `etg repair` refuses sound older parts

**Status:** fixed

**Found by** the simulator, with the fresh seed 8007720067.

**How it showed.** Three parts came out with other digests when they were made again. Their traces had gained the mark `lookback_shortened`.

**Cause.** A table that cannot make some postings again records that loss in its checkpoint, and marks the traces that may have had spans there. A repair starts from the newest checkpoint, and took over its loss even for a window that was finished before anything was lost.

**Fix.** For such a window, the repair uses neither that record nor the checkpoint's postings. It lists the blocks again, as it does for any window whose postings have expired.

**Cost.** Such a repair reads the indexes of a whole lookback.

**Tests.** The frozen `later_loss_of_postings_marks_a_repair`.
