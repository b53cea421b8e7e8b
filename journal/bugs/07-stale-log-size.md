# 7. A dead receiver's old `--log-size` makes a new leader drop the lookback

**Status:** partly fixed
**Known issue:** One receiver with too small a `--log-size` can hold all output for five minutes, and then for the senders' backoff of up to 55 s. That happens if it finds the log full while no other receiver has room, as when the only other one restarts. Give all receivers the same size. Restarting that receiver with the larger size ends the wait.

**How it showed.** After the size was raised and an assembler restarted, 343 of 400 traces lost a span, with 7 MB in a log of 10 GB.
**Cause.** A new planner takes every report for fresh at first, and went by the least limit.
**Fix.** It goes by the largest, among the receivers that have not stopped or fallen silent. So a live receiver with a wrong flag cannot shorten the lookback either. An independent check then lost spans by restarting the receiver with the larger size, which left only the smaller. So the plans now keep the largest budget of the last minute, in which no time of refusals counts. A receiver's first report waits until it has measured its disk.
**Cost.** A receiver whose size is smaller than another's refuses requests once the log has passed it, until its flag is raised. A size that is lowered below what the log holds can stop it, until `etg accept-gap` is run.
**Tests.** `cargo test -p etg-core one_receivers_small_limit` and `cargo test -p etg-core with_the_largest_size`.

**What is left.** Once no receiver has room, traces wait until none finds the log full, or for five minutes. That keeps them whole while an operator raises the size of one receiver after another ([bug 1](01-fault-on-a-small-log.md)). The planner
cannot tell that from a flag that stays wrong, so another receiver's restart of 3 s held all output for 354 s. No fix was tried. The script `log::one_receivers_small_size_does_not_hold_the_output_…` is a known failure.
