# NT4. `rewound/N` cannot be exported once sampled traces have expired

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** The exporter called a page missing, and sent none of 900 error traces.

**Cause.** The folder lacked the low watermark of the class sampled.

**Fix.** A rewind copies it.

**Tests.** `etg-store`: `rewound_windows_know_that_their_sampled_traces_have_expired`.

**What remains.** For a folder of an earlier release, copy `sampled-low-watermarks/` into it by hand.
