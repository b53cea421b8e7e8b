# NP2. Held error traces of a small kind are not exported after a storm

**Status:** fixed. No release had it.

**Found by** an independent check of the fix for [PO1](po1-backlog-is-thinned.md).

**How it showed.** A storm of three times the limit lasted 70 s, beside failures at a fifth of the limit that were held for 60 s. About 900 of those 1,600 were never exported, although nothing else was by then.

**Cause.** A budget's time moved on only when a later trace was judged. Held traces are never later, so no debt was repaid and no bucket drained.

**Fix.** It also moves on to the real time up to which the windows have got. The plan's own time would be a reach ahead of the usual traces. The same loss beside a flood of sampled traces is [NP5](np5-sampled-traces-push-errors-out.md).

**Test.** `export_limit::mixes::a_small_kind_that_is_held_through_a_storm_passes_after_it`.
