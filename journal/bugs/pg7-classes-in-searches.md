# PG7. A search keeps or ignores the class at the wrong times

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** "Search all that is stored" left out other classes and dropped traces. A part of an ID listed an error trace under Slow.

**Cause.** The link kept the class, and the server ignored it for any ID.

**Fix.** A class that is given applies to IDs too. The link drops the class and the group, and a search without a class includes dropped traces.

**Cost.** A script that gives an ID and the wrong class now finds nothing.

**Tests.** In `cargo test -p etg --test program`: `query::searches::an_id`, `query::search_box::all_that_is_stored`.
