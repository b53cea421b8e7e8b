# PG23. A second cause of slowness fires no alert

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** While a database was slow, another service added 3 s. Nobody was told, and the page gave it the first start and rate.

**Cause.** All slow traces are one group, with one alert.

**Fix.** While that fires, the newest slow traces are sampled every 10 s. Each site with 10 of 200 and twice the usual rate gets an alert. A binary search over samples finds its start. A group for each site was rejected, as the site depends on what is usual, which the indexer does not know. It costs some more reads of traces.

**Tests.** `a_second_cause_of_slowness_has_its_own_alert_start_and_rate`, and the case PG23.

**Later.** The alerts of several sites resolved only together. Each now resolves once the samples have lacked its site for 30 s, and should have had 14 of its traces (`diagnosis/src/presence.rs`). Resolving a site as soon as it no longer surges
was rejected, as a larger cause can crowd it out. `the_alert_of_one_cause_resolves_while_another_goes_on` shows that.

A cause with under 5% of the slow traces still gets no alert of its own, as the sample has 200. `a_small_cause_surges_beside_a_large_one` is a known failure. No fix was tried: a larger sample only moves the limit, and the index does not count by site.
