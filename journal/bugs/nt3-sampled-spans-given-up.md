# NT3. An error trace is exported without its sampled spans after those were given up

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** A page of ten sampled traces was given up before the exporter had sent it. The traces then failed, and the backend got only their error spans.

**Cause.** An exporter leaves out the spans that it has sent as a sampled trace. It allowed for sampled traces that retention had deleted, and not for those that were given up.

**Fix.** Once it has passed a part or a plan that was given up with a loss, it relies on no sampled trace up to there.

**Cost.** A trace that was sent as sampled before such a loss, and fails after it, has its first spans sent again.

**Tests.** `export::sampled::a_trace_whose_sampled_spans_were_given_up_is_sent_whole_when_it_fails`, and the case NT3.
