# The index briefly counts traces that it has dropped

**Status:** fixed

**Found by** the test `the_index_keeps_to_its_size_beside_a_search_that_goes_on`, once on a busy machine. A search found 2,949 traces, and the count was 3,078.

**Cause.** By the code, the oldest segments left the snapshot in one step, and the groups' tallies followed in a second.

**Fix.** The tallies are made first, and both change together. It starts again if a merge has moved the boundary meanwhile.

**Tests.** That test, which meets the race only by chance.
