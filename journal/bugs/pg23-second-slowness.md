# PG23. A second cause of slowness fires no alert

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** While a database was slow, another service added 3 s. Nobody was told, and the page gave it the first start and rate.

**Cause.** All slow traces are one group, with one alert.

**Fix.** While that fires, the newest slow traces are sampled every 10 s. Each site with 10 of 200 and twice the usual rate gets an alert. A binary search over samples finds its start. A group for each site was rejected, as the site depends on what is usual, which the indexer does not know. It costs some more reads of traces. These alerts resolve only together, and a cause with under 5% of the slow traces gets none.

**Tests.** `a_second_cause_of_slowness_has_its_own_alert_start_and_rate`, and the case PG23.
