# Counting slow traces by profile

**Problem.** All slow traces were one group, and its causes were told apart by samples of 200. An independent check made a query slow for 40 s and then another service. The second got the first one's start and usual rate,
and 626 traces where 408 were sent. Counts fell between looks, a cause with under 5% had no alert, and alerts resolved only together ([PG23](bugs/pg23-second-slowness.md)).
Exact figures need counts in the index. But a trace's cause is the site that is furthest above its usual, and the indexer does not know what is usual.

**Options.** All but the last were judged on paper.

| Option | Why not |
|---|---|
| Let the indexer learn what is usual | Pages come in the order of trace IDs and on several threads. A server that starts in an incident would learn the incident, and two servers would name different causes |
| Count under the site with the most own time | In a report that always takes 500 ms, two causes of 300 ms would share one count |
| Sample each second, and keep the results | A new server would have to load about 140,000 traces for a day's bins |
| **Count by profile, and blame a site once for each incident** | Chosen |

**Design.** A trace's profile is the set of up to three sites on its critical path that take at least a quarter as long as the longest. It depends only on the trace. Each profile is a subgroup with counts and incidents of its own.
A sample of 40 of an incident's traces, set against the usual times before it, names the site. The ledger stores that name, and treats all incidents of one site as one alert. An incident of all slow traces together
fires only if profiles explain less than half of it. A trace that is marked for a missing span has no profile, or delayed spans would make a surge at their caller. The binary search for a site's start and the ledger's list of further sites are gone.

The label `group`, links and `groupKey` keep the one ID of all slow traces, so an alert that an earlier release has fired resolves under its key.

**Result.** Two causes in turn, of 300 and 350 traces, are counted as 300 and 350. One with 2.5% of the slow traces has its incident. Steady traffic with log-normal times in eight services, and 908 slow traces in 130 s, fired nothing.
Two alerts of slowness and one of a failure, which 436a3c48 had fired, each resolved once and under its key after an upgrade in the middle of them.

**Cost.** The indexer finds the critical path of each slow trace, and keeps the attributes of a sampled trace's calls until its row is made.

**What remains.** Two causes that each add less than a quarter of a trace's longest site share a profile, and so an incident. A cause whose traces move to a new profile at a steady rate fires an alert.

**Tests.** `query::slow_causes`, `causes_of_slowness_in_turn_…`, `one_cause_that_slows_two_kinds_of_request_…`, and `the_slow_sites_of_an_earlier_release_…` in `etg-diagnosis`.
