# 74. A new page and `etg show` are slow on an old store in a bucket

**Status:** partly fixed
**Known issue:** In a bucket, a page with a new index, and `etg show` of an old or absent trace, fetch one object for each window. At 20 ms a request that comes to between 25 minutes and 2 hours for each day that the store keeps, extrapolated from short runs. Set `--retain`, and keep the page's index on a lasting volume.

**How it showed.** Both took one to three round trips for each window, and a quiet store has 230,000 windows a day. That is hours for each
day of a store's age.

**Cause.** They read one window after another.

**Fix.** A reader that is behind in a bucket fetches up to 64 plans at once, and skips the parts that those record as empty. `etg show` does
the same, backwards. Through a slow proxy that adds 20 ms, a further 1,000 windows cost the page 6.8 s and `etg show` 4.8 s, where the
proxy's own speed is the limit.

They still fetch every plan. What is left to try is to bisect by the plans' running totals of the output, which would skip runs of windows
without traces.

**Cost.** A reader of a bucket that is behind does not notice the loss of an empty part. Once any part was given up, no part is skipped.

**Tests.** `cargo test -p etg --test program readers_that_are_behind_fetch`. `a_reader_need_not_fetch_every_plan_of_a_quiet_store` shows
what is left.
