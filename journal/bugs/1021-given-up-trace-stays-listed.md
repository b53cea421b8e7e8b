# 1021. A trace whose part was given up stayed on the page's lists

**Status:** fixed

**How it showed.** It was listed and counted until retention passed it, also by a new server, and could not be opened. A trace of which only a late record was given up could not be opened either.

**Cause.** The index reads each part once, and the store did not say which parts were given up later.

**Fix.** `etg accept-gap` leaves a notice with the windows. The index then asks about each of their parts, and removes the rows of those that were given up. A trace that has lost a late record opens with the mark `near_gap`.

**Tests.** `cargo test -p etg --test program query::store_faults::a_trace_whose_part`
