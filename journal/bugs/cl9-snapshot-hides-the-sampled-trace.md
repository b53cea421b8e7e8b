# CL9. A snapshot hides a stored sampled trace

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** A slow job was stored, and failed after the lookback. While it was held, Jaeger's API returned only the error span, and a search for its first service found nothing.

**Cause.** The index dropped the sampled trace at the first snapshot, but only the release has its spans.

**Fix.** Until the release, a trace is loaded as the union of both. Its sampled row stays in the lists if the snapshot lacks any of its spans.

**Cost.** The web UI lists such a trace in both classes while it is held.

**Tests.** `query::sampled::a_sampled_trace_that_fails_after_its_lookback_keeps_its_spans_while_it_is_held`.
