# NT5. After a rewind, the page lacks new sampled traces

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** The page answered 404 for 58 of 58 sampled traces that `etg cat` printed, and called its index current.

**Cause.** A rewind left the low watermark of the class sampled above the windows that were planned anew. The index took their traces for expired. New exporters and retention go by the same watermark.

**Fix.** The last step of a rewind lowers it to the first new window, after the folder of the old windows has got its copy. An interrupted run repeats that step.

**Tests.** `etg-store`: `the_sampled_traces_of_windows_that_are_planned_anew_have_not_expired`. The case NT5.

**What remains.** A store that an earlier release has rewound keeps its watermark until the windows have reached it.
