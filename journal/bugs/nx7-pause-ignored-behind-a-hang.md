# NX7. `Retry-After` is ignored while an earlier request hangs

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** 41 and 52 requests came within a pause of 20 s. 57fcce70 sent none.

**Cause.** An answer was acted on only once its batch was the oldest. Since [CO15's fix](co15-one-unanswered-trace.md), later batches go on meanwhile.

**Fix.** The client notes the pause as the answer comes (`otlp/pause.rs`), and every request waits for it. That covers the groups of a scattered request too.

**Cost.** None.

**Tests.** `export::stalls::a_pause_is_kept_while_an_earlier_request_hangs`.

**What remains.** A failure that names no pause narrows the window only once its batch is the oldest. Narrowing it at once would make all new traces wait for the request that hangs.
