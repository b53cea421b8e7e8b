# 74. A new page and `etg show` are slow on an old store in a bucket

**Status:** fixed

**How it showed.** Both took one to three round trips for each window, and a quiet store has 230,000 windows a day. That is hours for each
day of a store's age.

**Cause.** They read one window after another.

**Fix.** A reader that is behind in a bucket fetches up to 64 plans at once, and skips the parts that those record as empty. `etg show` does
the same, backwards. Through a slow proxy that adds 20 ms, a further 1,000 windows cost the page 6.8 s and `etg show` 4.8 s, where the
proxy's own speed is the limit.

Each plan also says how many finished windows in a row have nothing for any reader. A reader that finds itself in such a run searches for its end by
bisection, and `etg show` jumps to its start. The plans' running totals would not do for that, as they lack a part that was found damaged. So the work grows
with the output, and no longer with the store's age.

An independent check later saw `etg show` take 6 s for an absent ID on a store of 90 s, and 13 s on one of 360 s. That was traced, and is not this bug. For such an ID the command also searches the log of requests,
which keeps the lookback and so grows for a store's first five minutes. It fetched those 843 segments in 7 rounds of up to 128, after about 50 single requests. The time went into the check's own proxy, which starts two threads for each
request: the same command took 0.5 to 0.9 s without a proxy, 2.2 to 3.4 s through an event loop that adds the same 20 ms, and 4.8 s through that proxy.

**Cost.** A store whose traces are never a minute apart has no such runs. There every plan is still fetched, 64 at a time, which at 20 ms a request was
extrapolated to at least 25 minutes for each day. A reader of a bucket that is behind does not notice the loss of an empty part, or of a plan in a quiet run. Once any part was given up, it skips nothing.

**Tests.** `cargo test -p etg --test program -- readers_that_are_behind_fetch a_reader_need_not_fetch the_search_for_an_absent` and `cargo test -p etg-store a_reader_leaps`.
