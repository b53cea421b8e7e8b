# PG1. The address of a search does not name its trace

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** Opened later, it showed another trace.

**Cause.** Only a click put a trace into the address.

**Fix.** The first match of a search, or of a group's list, goes there as soon as it is shown.

**Cost.** After a reload, that list is paused, as after a click.

**Tests.** In `cargo test -p etg --test program`: `query::search_box::the_address`.
