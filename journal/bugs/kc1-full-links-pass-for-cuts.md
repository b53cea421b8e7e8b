# KC1. Collectors with full links are taken for cut off

**Status:** fixed in tests, and not yet run on many machines

**Found by** runs on many machines, after a lost zone at 2M spans/s and in an incident at 6M.

**How it showed.** Collectors were called cut off 803 and 519 times, and were back a second later. Each time, stand-ins downloaded the same blocks again, which filled further links. No output came for over 200 s.

**Cause.** A collector counted as cut off if one ping took 200 ms, between two quick ones of others. That happens in two other ways. A ping waits behind the downloads on a full link.
And a short stall of the bucket hits most pings, but not the quickest of three. That is the likely reason why the first verdicts of the second run were on over half of the collectors within 30 ms.

**Fix.** A collector that gets any other answer from its source meanwhile says that its link is full, and keeps its work. A ping that hangs is repeated beside the others' last ones, and must take four times as long as those.
A collector whose link alone stays full, or that alone fails three times within seconds, is [excluded](../slow-collectors.md) for 30 s or more, by the leader and for all assemblers.

**Cost.** A real cut is found three round trips to the source later. A collector that restarts three times within seconds is idle for a while afterwards.

**Tests.** `a_ping_hangs_only_if_no_other_answer_arrives_either`, `a_stall_that_spares_a_few_collectors_makes_no_suspect_of_the_others`, and the scripted `a_collector_that_keeps_falling_silent_stays_out`.
