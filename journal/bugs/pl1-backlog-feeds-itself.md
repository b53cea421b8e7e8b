# PL1. In a backlog, collectors do not expect the failed traces, and open each record for each shard

**Status:** fixed, and not yet confirmed on many machines

**Found by** counters in a run of the incident at 6M spans/s on many machines.

**How it showed.** Nothing was output for 210 s, and steps spent 13 to 40 s on pulls. Once the cluster was behind, collectors kept 40 to 80% of the records that they opened whole, and opened each about 13 times.

**Cause.** A record is trimmed to the traces that its collector was told to expect. One trace that was not keeps it whole, and the memory then lasts for a fraction of a window.
The leader named only the first 131,072 error spans of a plan, which is a few seconds of that incident. It also never repeated a hint for a collector that was suspect or slow to answer.
Plans are large and collectors slow in a backlog. The run does not show how much each of the two did.

**Fix.** A plan's traces go into as many hints as they take. The newest hints are kept, and each collector gets those that it lacks with the next.

**Cost.** Up to 2 MB in an assembler.

**Tests.** `all_traces_of_a_large_plan_arrive_once_also_at_a_collector_that_was_away`, of the new mechanism alone. No simulation has a plan that large.
