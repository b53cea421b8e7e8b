# QU20. Paging through two servers repeats and skips traces

**Status:** fixed

**Found by** an independent check of the page.

**How it showed.** Of 8,000 traces, 81 to 90 never came, and as many came twice.

**Cause.** Traces that failed in one instant were ordered by their rows' numbers, which differ between indexes.

**Fix.** They are ordered by 64 bits that come from the ID.

**Cost.** About 9 bytes of index for each trace. The index is rebuilt once, and a `next` from before the upgrade is refused.

**Tests.** In `cargo test -p etg --test program`: `query::paging::two_servers`.
