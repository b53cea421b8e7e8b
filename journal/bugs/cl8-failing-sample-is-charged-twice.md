# CL8. `--export-limit` charges a sampled trace again when it fails

**Status:** fixed in version 16

**Found by** an independent check of the exporters.

**How it showed.** At 73% of the limit, about 180 of 3,150 traces were never exported, because most sampled traces failed later with one more span.

**Cause.** The error trace was charged for all its spans, although exporters send only the new ones.

**Fix.** It is charged once it is written, for the spans that are not flagged as repeated.

**Cost.** An exporter with `--class error` has not had the sampled spans, and sends them with the error trace. They were charged at the earlier time.

**Test.** The script `keeping::a_sampled_trace_that_fails_is_charged_only_for_its_new_spans`.
