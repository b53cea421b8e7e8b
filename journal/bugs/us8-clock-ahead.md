# US8. A host that is ahead is left out of the groups

**Status:** fixed

**Found by** an independent check of plain use.

**How it showed.** 5 of 30 traces were five minutes ahead, and `etg groups` had no word of them.

**Cause.** Outliers were discarded before the period was stretched.

**Fix.** The period is stretched to the last trace within two hours, and `later_traces` counts those beyond. One such trace now makes the plot coarser.

**Tests.** `the_newest_period_covers_a_clock_that_is_ahead_or_counts_what_it_leaves_out`, and the case US8.
