# KB6. A trace with an unanswered call is called complete

**Status:** fixed in version 16 for calls without any span of their callee. Shapes in which one answer hides the lack of a second remain.

**Found by** a review of the limits.

**How it showed.** A peer sent its span for under three quarters of the calls, or a call failed within 10 ms without a status. If the server span was lost or late, the trace said "Complete as far as can be known".

**Cause.** One learned share decided the wait, the mark and the label. A call that was not worth a wait counted as answered.

**Fix.** The label depends on nothing that is learned. A call that may have reached a callee, and has no span of that, makes its trace say "No span from" that peer. So does a proxy's span without its upstream's. Calls to databases and brokers do not count, nor those that never connected. Waits and marks are unchanged.

| Option | Judgement |
|---|---|
| Label only for a peer that has ever sent a span | On paper. It misses a store's first seconds and a peer's first late span, and the web UI has no verdicts for a trace that it reads from the streams |
| Mark such traces | On paper. Every call to a payment provider would make a warning |
| **Label every such call** | Chosen |

**Cost.** Traces that call a service without spans, such as an object store, now count as `open_ended` and not as `complete`, also in the metrics. Traces that earlier versions have output keep their label.

**What remains.** The trace has no sign of these lacks, and the label would fall on every timeout or message: a further attempt without a client span after one that looks like the last ([NY1](ny1-earlier-attempt-ends-the-wait.md)), a second consumer group before one was ever seen, and a group that only links beside one in another trace ([LK1](lk1-linking-groups-count-as-one.md)).

**Tests.** The script `learning::a_trace_whose_call_has_no_server_span_is_not_called_complete`, the checker `complete_means_no_open_end`, and the hold's `a_request_that_may_have_reached_its_peer_names_that_although_nothing_is_awaited`.
