# 7. A dead receiver's old `--log-size` makes a new leader drop the lookback

**Status:** fixed

**How it showed.** After the size was raised and an assembler restarted, 343 of 400 traces lost a span, with 7 MB in a log of 10 GB.
**Cause.** A new planner takes every report for fresh at first, and went by the least limit.
**Fix.** It goes by the largest, among the receivers that have not stopped or fallen silent. So a live receiver with a wrong flag cannot shorten the lookback either. An independent check then lost spans by restarting the receiver with the larger size, which left only the smaller. So the plans now keep the largest budget of the last minute, in which no time of refusals counts. A receiver's first report waits until it has measured its disk.
**Cost.** A receiver whose size is smaller than another's refuses requests once the log has passed it, until its flag is raised. A size that is lowered below what the log holds can stop it, until `etg accept-gap` is run.
**Tests.** `cargo test -p etg-core one_receivers_small_limit` and `cargo test -p etg-core with_the_largest_size`.

**A wait of five minutes.** Once no receiver had room, traces waited until none found the log full, or for five minutes. That keeps them whole while an operator raises the size of one receiver after another ([bug 1](01-fault-on-a-small-log.md)). But with a size that stayed
wrong, another receiver's restart of 3 s held all output for 354 s. The budgets in the plans tell the two apart: in the second case, the log was allowed more before it was pinned. The pin then ends as soon as a larger receiver is back. A sender that stays with the small one is refused
again, and each such refusal prolongs the wait by its next rest, for up to five minutes. The tests are `cargo test -p etg-sim --test scripted one_receivers_small_size` and `cargo test -p etg-core a_small_receiver_holds`.
