# QU11. The counts of a period include traces from outside it

**Status:** fixed

**Found by** an independent check of the page.

**How it showed.** `etg groups --last 7d --until T` counted 100 traces from 50 minutes after T.

**Cause.** The period was widened to whole slots of its plot. One of over 181 days was also cut to that.

**Fix.** The two outer slots are counted from finer bins, and slots can be several days wide. The reply has the exact `period`, which the page's lists use too.

**Cost.** A few more reads of the index. The first and the last bar of a plot may cover less time than the others.

**Tests.** In `cargo test -p etg --test program`: `query::caps::a_period`.
