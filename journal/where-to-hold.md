# Where to hold a trace

**Problem.** [The rule](when-a-real-trace-is-over.md) says when a real trace is over, which may be a minute after its first
error. Until then something has to remember the trace. The output must stay a function of the plans and the streams, through
crashes and for every reader, and a burst of timeouts may hold a million traces.

**Decision.** Assemblers hold. Each part lists the traces that are still held, without their spans, and the next window takes
that list over. A trace's spans are pulled again whenever it is examined.

## Options

Only the last was built. The others were rejected on paper, so their figures are estimates for the sale: 1,000 failing traces
a second, ten spans of 600 bytes each, and a window every 0.4 s.

| Option | For it | Against it |
|---|---|---|
| Readers hold. Assemblers write pieces and verdicts, and each reader merges them. | Windows stay independent of each other. | `etg cat`, the index, both exporters, `verify` and retention would each need the merge, memory for a million references, and a new kind of checkpoint. The assembler must pull earlier spans again anyway, to find open ends and copies. |
| No state at all. A window outputs the traces whose last span it owns, and those whose first error is a hold old. | Independent windows, and simple readers. | To learn whether a trace was already output, every failing trace must be pulled again after 60 s. By then its bytes have left the collectors' caches, and nearly every Kafka batch would be fetched a second time. |
| Assemblers hold, and each part carries the held spans forward. | Each span is pulled once. | An ordinary trace waits some 3 s more for its last batch, so its spans would be stored about eight times. A million held traces would be rewritten in every window. |
| **Assemblers hold, and each part carries a list of IDs and times.** | Readers, checkpoints and exporters do not change. Copies, open ends and late spans are all decided in one place, on the whole trace. | Windows are assembled one after another. Most failing traces are pulled twice. The list is rewritten in every window, at 48 bytes a trace. |

[The measurements](whole-traces-measured.md) show what this costs.

## Consequences

**The planner waits for each window's parts before it makes the next plan.** The first idea was to plan ahead as before, and to
have an assembler wait for the list. That needs care against deadlock, since a waiting part occupies a slot that the awaited
part may need. It also leaves the planner to make empty windows for a whole hold after every error, in case something is held.
With one window at a time, the planner learns from the parts' summaries when the next trace is due, and an idle cluster stays
idle. Indexing still overlaps with assembling, and a slow window simply makes the next one larger.

**The number of shards can still change from window to window.** A shard is a range of hashes, so a part reads only the lists of
the one or two parts whose ranges overlap its own.

**The hold is not limited by the lookback.** The list records how far back the first window to hold each trace had read, and the
planner does not move the read range past that. Simply adding the hold to the lookback looked equivalent, and is not: if the
leader is paused for ten minutes on silent streams, the next window would have dropped the held trace's spans.

**A damaged part now stops later windows too, until it is repaired.** Readers could not get past it before either.

**A trace that only waits for the reach to pass gets no snapshot for the page.** Most failing traces have a span that arrives
after their error, because of batching alone. They are output within a few seconds of being examined, and a snapshot of each
would have doubled what is stored and indexed. A trace with an open end gets one at once, and so does any that grows again.

**A trace of over 4 MiB is not held.** Whether a trace is output is known only after its last span, so its spans are buffered,
and the limit must be the same on every assembler. Beyond 32 MiB, a trace is no longer pulled again to check its late spans
for copies. Without that, a leaked trace ID would be pulled from the whole lookback in every window.
