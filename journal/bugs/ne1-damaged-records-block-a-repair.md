# NE1. `etg accept-gap` gave up parts that could be rebuilt

**Status:** fixed

**Found by** an independent check of the fixes of the operator's tools.

**How it showed.** `tables/` was lost, and five neighbouring parts had damaged pages. The log had the spans of all but the first. None was rebuilt, and 798 traces were left. With the same pages deleted, four were rebuilt and 843 were left.

**Cause.** Since [NT2](nt2-repair-deletes-a-page.md)'s fix a damaged page stays. The records of a lost part were guessed only if none of its pages was left.

**Fix.** A guess takes a damaged page for a missing one. Giving a part up deletes its damaged pages, because records are later found by listing them. A guessed part is now also confirmed by its error traces alone where a derived one is, as in D4.

**Cost.** A guess reads the intact pages of a damaged part twice.

**Test.** `repair::damaged_pages_cost_no_more_parts_than_missing_ones_and_go_with_those_that_are_given_up`
