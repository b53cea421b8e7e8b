# OP9. With retention, `etg repair` refuses a part whose streams are whole

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** A part had a late record, from an error that came over a lookback after its trace. Once retention had deleted that trace, repair said that a stream had changed.

**Cause.** Records were kept for one lookback below the low watermark, or as long as unfinished windows counted them. Finished windows that were still kept had counted older ones.

**Fix.** Each low watermark, of either class, notes from where on its oldest window has counted records, and the sweep keeps those.

**Cost.** The pages of records stay about twice as long as their traces, and at most a day longer.

**What remains.** Records that an earlier release has deleted stay lost, and so do those that [gave way on a full disk](st2-delayed-span-after-retention.md). Repair then still blames the streams.

**Tests.** The store's `the_records_stay_that_a_repair_of_the_oldest_window_needs`.
