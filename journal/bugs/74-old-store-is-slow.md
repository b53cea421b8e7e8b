# 74. A new page and `etg show` took hours for each day of a store's age, in a bucket

**Status:** fixed

**How it showed.** Both took one to three round trips for each window, and a quiet store has 230,000 windows a day.

**Cause.** They read one window after another.

**Fix.** A reader that is behind in a bucket fetches up to 64 plans at once, and skips the parts that those record as empty. `etg show`
does the same, backwards. The time still grows with the number of windows.

With requests of 20 ms and a store of 240 windows, the page is ready after 2.6 s and `etg show` answers after 6.2 s. Most of that does not grow with the store's age: starting, and
for `etg show` the search of the log of requests.

**Cost.** A reader of a bucket that is behind does not notice the loss of an empty part.

**Tests.** `cargo test -p etg --test program readers_that_are_behind_fetch`
