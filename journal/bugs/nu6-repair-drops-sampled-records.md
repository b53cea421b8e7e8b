# NU6. A repair leaves out sampled records that still count

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** Ten windows around the sampled low watermark were lost with their pages. `etg repair` rebuilt the earlier ones, and refused the later ones with "a stream has changed". Only 141 of 244 error traces could be read.

**Cause.** A part whose sampled traces have expired was published with only those pages of sampled records that were left. Later windows still needed the lost triggers of held traces.

**Fix.** Such a part keeps the records that the repair has made again, if its whole digest confirms them and retention would have kept them.

**Test.** `program`'s `sampled::a_repair_keeps_the_trigger_of_a_held_trace_in_a_part_whose_sampled_traces_have_expired`.

**What remains.** If the part itself depended on records that retention has deleted, only its error traces can be confirmed. It then still has just the pages that are left.
