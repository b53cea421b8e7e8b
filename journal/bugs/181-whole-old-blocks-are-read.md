# 181. A collector that stands in for another reads whole blocks for single old spans

**Status:** open
**Known issue:** A collector that stands in for another reads whole blocks of several megabytes for single old spans. That costs only reading.

**How it showed.** In a scripted scenario, since [the table of traces](../table-of-traces.md) was built. Four old spans are wanted after both collectors have restarted. Their blocks have up to a megabyte, and are
read again in full, where four pieces of 128 kB would do. [Old blocks](../old-blocks.md) has what such reading costs in a burst.

**Cause.** A posting names a block, and not a piece of it. A collector that has lost the block's index cannot tell where in it a trace lies.

**Fix.** Not tried. A posting would have to carry the piece, which changes the entries that collectors send, the saved tables and the pull. No answer is wrong and nothing is lost, so it was left for the bugs that are.

**Cost.** None yet.

**Tests.** `cargo test -p etg-sim --test scripted lookback::a_stand_in_reads_only_the_pieces` is a known failure.
