# 361. A repair of the newest part can be refused if the saved tables are damaged too

**Status:** fixed

**How it showed.** In the [fresh seed](../fresh-seeds.md) 49095000028, which fails in the same way at 8c93ebf0. The output broke no rule.

**Cause.** Traces looked back to time 0, and the log was kept only from 4.6 s on, so only the saved postings told which traces had spans before that. Those files were damaged. The rebuilt table then has to mark every
such trace, and the part came out with marks that it had not had.

**Fix.** The repair tries again on the assumption that no trace had a span there, and publishes that part if it has the digest. The newest part's digest was only in its own header, so its last pages now have a copy.

**What that left.** If a trace of the part did have such a span, the guess failed, and the repair refused as before. Keeping the segments for as long as their postings would avoid that, but a lookback is shortened in order to free them.

**Cost.** About 70 bytes in a part's last pages. No request.

**Tests.** `cargo run -p etg-sim -- --frozen repair_is_refused_beside_damaged_tables`, and `repair::the_newest_part_is_verified_by_its_records_if_its_header_is_lost`.

## Parts list the marks that come from postings

The seed 2148109190079 showed the reverse. A table without postings had marked a trace `began_before_lookback`. The repair could make the postings again, found the trace whole, and so blamed a changed stream.

| Option | Judgement |
|---|---|
| Try every subset of the part's traces against the digest | On paper. It is exponential |
| Also guess that all postings are unknown | On paper. It mends only this seed |
| Store the verdicts in an object of their own before they are used | On paper. It costs a round trip, and the winner of that race need not be the part's writer |
| Always take the listed marks in a repair | On paper. The simulator would no longer see a table that derives other marks, as in [SD1](sd1-new-table-skips-expired-blocks.md) |
| **List them in the header and beside the digest's copy. Take them if the writer lacked postings, or if the derived part differs** | Chosen (`store/src/lookback_marks.rs`) |

**Cost.** About 25 to 55 bytes, twice, for each trace with one of these two marks. A part with over 4,096 of them lists none, since every reader parses its header, and can still be refused. No request, but one for each part that is repaired. A part that is refused is now made twice.

**Tests.** The frozen `marks_of_lost_postings_are_made_again`, and the script `marks::a_part_that_a_short_log_has_marked_is_repaired_without_the_saved_tables`.

**What no repair can do.** It refuses if the header and the records are both lost beside the tables, if two racing writers have left different copies, or if only the tables had a held trace's spans.
