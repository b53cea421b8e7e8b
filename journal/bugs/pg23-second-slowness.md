# PG23. A second cause of slowness fires no alert

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** While a database was slow, another service added 3 s. Nobody was told, and the page gave it the first start and rate.

**Cause.** All slow traces are one group, with one alert.

**First fix.** While that fires, the newest slow traces are sampled every 10 s. Each site with 10 of 200 and twice the usual rate gets an alert. A binary search over samples finds its start. A group for each site was rejected, as the site depends on what is usual, which the indexer does not know. It costs some more reads of traces.

**Tests.** `a_second_cause_of_slowness_has_its_own_alert_start_and_rate`, and the case PG23.

**What that left.** The alerts of several sites resolved only together. A fix resolved a site once the samples had lacked it for 30 s, and was undone.
An independent check found that it resolved a cause that went on (NJ1), and told a wrong duration (NJ5). The newest 200 traces can cover only 2 s, so a site whose sender exports every 5 s is never among them.

A cause with under 5% of the slow traces got no alert of its own, as the sample had 200.

**Fix.** The index [counts slow traces by profile](../slow-profiles.md). The tests are in `query::slow_causes`.
