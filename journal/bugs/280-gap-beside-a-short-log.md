# 280. A trace that has lost a span in a gap has no mark if the log is short

**Status:** fixed

**How it showed.** An independent check deleted segments of a log that was too small for its lookback, and accepted the gap. In 9 of about 100 such seeds, a trace lacked a span from its lookback and had no mark.

**Cause.** `near_gap` needed the window to read from before the gap's end, and a short log makes it read less than it looks back. `lookback_shortened` goes by the postings, and a block that is given up counts for none.

**Fix.** A trace has `near_gap` if its lookback has a block that begins before the end of a gap, whether or not the window still reads that (`cluster/src/assembler/table/nearness.rs`).

**Cost.** With a short log, the traces of a whole lookback after a gap are marked, as they are with a long one.

**Tests.** The frozen `short_log_drops_past_a_gap` and `gap_takes_in_trimmed_segments`.
