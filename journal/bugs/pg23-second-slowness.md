# PG23. A second cause of slowness fires no alert

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** While a database was slow, another service added 3 s. Nobody was told, and the page gave it the first start and rate.

**Cause.** All slow traces are one group, with one alert.

**Fix.** While that fires, the newest slow traces are sampled every 10 s. Each site with 10 of 200 and twice the usual rate gets an alert. A binary search over samples finds its start. A group for each site was rejected, as the site depends on what is usual, which the indexer does not know. It costs some more reads of traces.

**Tests.** `a_second_cause_of_slowness_has_its_own_alert_start_and_rate`, and the case PG23.

**Still open.** The alerts of several sites resolve only together, so `the_alert_of_one_cause_resolves_while_another_goes_on` is a known failure. A fix resolved a site once the samples had lacked it for 30 s, and was undone.
An independent check found that it resolved a cause that went on (NJ1), and told a wrong duration (NJ5). The newest 200 traces can cover only 2 s, so a site whose sender exports every 5 s is never among them. Left to try: sampling only seconds that are complete.

A cause with under 5% of the slow traces still gets no alert of its own, as the sample has 200. `a_small_cause_surges_beside_a_large_one` is a known failure. No fix was tried: a larger sample only moves the limit, and the index does not count by site.
