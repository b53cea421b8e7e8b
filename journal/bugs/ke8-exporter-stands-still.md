# KE8. The exporter stands still behind one slow answer or one slow save

**Status:** a cause is fixed. The stalls of the original run were not reproduced, so it may not be theirs.

**Found by** [a run at 3M spans/s on many machines](../highest-rate.md), in which the exporter stood still three times for 5 to 8 s while the web UI went on. The cause was found by reading.

**How it showed.** With one request that got no answer, later traces flowed only until they had filled the memory for batches. That is 64 MB, or a second of the sale at 3M spans/s, and a sixth of a second in an incident.
The same happened during each save of the checkpoint, which takes several round trips to a bucket. While anything was in the backlog, new traces also got only one batch in half a second.

**Cause.** Batches are handed on in the order of the output, and one that was accepted kept its memory until then. [CO15](co15-one-unanswered-trace.md) had freed only its place among the requests. The backlog's turns ran in place of the sending of new traces.

**Fix.** An accepted batch is dropped at once, and neighbours that have nothing left to send are joined. The backlog is sent beside new traces for as long as the backend accepts those.

**Cost.** A crash during a hang repeats all that was sent since it began, as the reference already said. That is no longer bounded by 64 MB.

**What remains.** In `shares-backend-away`, retention stays pinned for 40 s. That was not traced.

**Tests.** `export::stalls::so_do_more_than_fit_the_memory`.
