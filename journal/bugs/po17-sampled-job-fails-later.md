# PO17. A sampled job loses its first spans by failing

**Status:** fixed from version 14 on for a trace that is still held. Open for one that was output already

**Found by** an independent check of the policies.

**How it showed.** A policy matched a job after 150 s, and the job failed after 400 s, while it was held. 94 of its 400 spans were stored nowhere. Without the error, all were kept.

**Cause.** The error replaced the sampled row by one of its own, which looked back only from the error.

**Fix.** The new row keeps the origin of the sampled row, and so its lookback, the part of the log that it pins, and what was saved of it. A record says so for a takeover.

**Cost.** Such a trace pins the log for up to one more lookback, and its spans are pulled a second time. An error trace can now have more spans with policies than without.

**Test.** The script `sampled::a_held_sampled_trace_loses_no_span_by_failing`.

**What remains.** If the sampled trace was output over a lookback before it fails, the error trace lacks those spans. None is lost: they are in the class *sampled*, and at the backend.
The streams may no longer have them, so they could come only from the earlier parts. That was considered on paper and left: `--retain-sampled` deletes those parts, after which the later one could not be repaired. The case is `policies/fails_later.py case=out` in `lab/checks`.
