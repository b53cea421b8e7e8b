# EN1. On a bucket, a node that is restarted beside a long slot never works again

**Status:** fixed

**Found by** an independent check of the core.

**How it showed.** With some 25,000 segments in a slot, as a lookback of an hour or a long fault leaves, a restarted receiver acknowledged nothing, and a restarted collector output nothing. That did not heal.

**Cause.** Both found the slot's end by listing all of it, within a call of at most 8 or 10 s. Each try began at the start.

**Fix.** After a full page of the listing, the search leaps ahead by looks at doubling distances, twelve at a time, and lists on from there. Only the listing is believed. That mends every caller at once, where starting from the reported ends would have needed each to have those.

**Cost.** None for a slot with fewer than 1,000 new segments. Otherwise up to 144 looks in place of a page for each thousand segments.

**Tests.** `the_end_of_a_long_slot_is_found_in_time_after_a_restart`.
