# PG8. Some spellings of a local time are read as UTC

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** With `.000`, or a space before the hour, `since:` was off by the zone's offset.

**Cause.** The page added the offset to fewer spellings than the server reads.

**Fix.** It adds it to those too, and also for a search that comes from the address.

**Cost.** None.

**Tests.** In `cargo test -p etg --test program`: `query::search_box::a_time_without_a_zone`.
