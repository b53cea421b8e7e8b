# OP13. `etg migrate` forgot that traces were given up

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** 298 of 458 traces had been given up. After the migration `etg cat` did not warn, and the status said "every error trace is output".

**Cause.** Placeholders were only counted. A gap from before the lookback left no sign either.

**Fix.** A placeholder is copied with its loss, and any placeholder or gap is noted for the status. Traces that were under way during a receiver's outage keep their mark too.

**Cost.** None.

**Test.** `migrate::a_part_that_was_given_up_is_still_reported`. The mark for an outage has no test of its own.
