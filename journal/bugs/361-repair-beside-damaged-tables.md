# 361. A repair of the newest part can be refused if the saved tables are damaged too

**Status:** partly fixed

**How it showed.** In the [fresh seed](../fresh-seeds.md) 49095000028, which fails in the same way at 8c93ebf0. The output broke no rule.

**Cause.** Traces looked back to time 0, and the log was kept only from 4.6 s on, so only the saved postings told which traces had spans before that. Those files were damaged. The rebuilt table then has to mark every
such trace, and the part came out with marks that it had not had.

**Fix.** The repair tries again on the assumption that no trace had a span there, and publishes that part if it has the digest. The newest part's digest was only in its own header, so its last pages now have a copy.

**What is left.** If a trace of the part did have such a span, the guess fails, and the repair refuses as before. Keeping the segments for as long as their postings would avoid that, but a lookback is shortened in order to free them.

**Cost.** About 70 bytes in a part's last pages. No request.

**Tests.** `cargo run -p etg-sim -- --frozen repair_is_refused_beside_damaged_tables`, and `repair::the_newest_part_is_verified_by_its_records_if_its_header_is_lost`.

**Why the rest stays.** The part, the saved tables and the old segments are then all gone, and nothing else says which traces had a span there. A repair could only try every subset of the part's traces against the digest. It refuses rather than publish a trace with other marks than readers have seen.
