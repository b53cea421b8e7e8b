# QU4. An index that once reached `--index-size` stays cut, and loses its warning

**Status:** fixed

**Found by** an independent check of the page.

**How it showed.** 70,000 of 150,000 traces were left at 16MB, also after a restart with 10GB and in `etg groups`. The page did not warn.

**Cause.** The index recorded that it was cut, but not to which size. The warning was only in memory, and reached the page only through a running leader.

**Fix.** The index records the limit, and is rebuilt under a larger one. The warning follows from the index itself, is in `/api/etg/status`, and ends when retention has deleted the missing traces.

**Cost.** `etg groups` has no limit, so it rebuilds a cut index that it finds unused in its folder.

**Tests.** In `cargo test -p etg --test program`: `query::size::an_index_that_was_cut`.

**The same elsewhere.** Jaeger's API did not say that the index was cut, or that a list had over 20,000 names. A search with fewer results than its limit now warns, and a list has an entry in `errors`, or in version 3 the header `etg-incomplete`.
Version 3 has no place for the warning in a reply without spans. See `jaegers_api_says_that_a_list_of_names_is_cut`.
