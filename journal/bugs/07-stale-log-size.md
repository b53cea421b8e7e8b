# 7. A dead receiver's old `--log-size` makes a new leader drop the lookback

**Status:** fixed

**How it showed.** After the size was raised and an assembler restarted, 343 of 400 traces lost a span, with 7 MB in a log of 10 GB.
**Cause.** A new planner takes every report for fresh at first, and went by the least limit.
**Fix.** It goes by the largest, among the receivers that have not stopped or fallen silent. So a live receiver with a wrong flag cannot shorten the lookback either.
**Cost.** A receiver whose size is smaller than another's refuses requests once the log has passed it, until its flag is raised.
**Tests.** `cargo test -p etg-core one_receivers_small_limit`.
