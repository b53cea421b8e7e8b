# 75. A hundred long-lived failing traces delayed every trace on the page

**Status:** fixed

**How it showed.** At 6,000 spans a second, new traces reached the page after 23 to 50 s.

**Cause.** Each of them was loaded and indexed again for each of its late records, before the next batch.

**Fix.** Late spans are counted at once. Merging them into the search has a quarter of the writer's time, and the traces that have grown
most for their size go first.

**Cost.** Under such a load, the late spans of large traces become searchable later. Opening the trace shows them at once.

**Tests.** `cargo test -p etg --test program a_new_trace_is_listed_without_waiting`
