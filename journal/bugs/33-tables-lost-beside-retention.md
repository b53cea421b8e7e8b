# 33. If `tables/` is lost under short retention, traces are output twice

**Status:** fixed

**How it showed.** The saved tables were deleted while retention kept less than a hold. Traces whose parts were gone came out again, and `etg repair` said falsely that a stream had changed.

**Cause.** A table that is rebuilt without its files learns from the parts' records which errors are output already, and retention had deleted those with the parts. Keeping the whole parts was tried, and lets one held trace fill the disk.

**Fix.** A part's pages of records have names of their own, and retention keeps them for as long as the plans, which is a lookback longer. A rebuilt table finds them by a listing. A takeover does the same for a damaged part that a later plan shows to have had nothing unsaved, which is the takeover in bug 46.

A span was also once seen both in its trace and in a late record, after parts were given up. That was not reproduced. One way to it is closed: giving a part up no longer makes an earlier release look incomplete. If only a part's records are lost and it is given up, its traces' last spans can still come again as late records.

**Cost.** The store can pass `--retain-size` by a lookback's worth of records, about 8 bytes for a span. The format of parts has changed. A trace that retention deleted over a lookback before the tables were lost is still forgotten, as the guarantees say, and a part that such a table makes can differ from one made with the whole history (seed 148000002096, whose output is right).

**Tests.** `cargo test -p etg-sim --test scripted the_saved_tables_are_lost_after`, and the frozen `tables_are_lost_beside_retention`, `repair_lacks_expired_records` and `takeover_needs_a_trimmed_part`
