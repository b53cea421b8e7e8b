# 42. One small Kafka batch stops all output

**Status:** partly fixed
**Known issue:** With `--input lines`, a Kafka producer can stop all output for minutes with a zstd batch of 32 kB that unpacks to a billion empty lines. A malformed zstd batch that only the library tolerates can still stop the output until collectors get `--memory 1GiB`, and so can one that fills a window of over 128 MiB, until they get eight times that window (for good, if the window is over 1 GiB). Let only trusted producers write to the topic.

**How it showed.** After a zstd batch of 3 kB that fills a window of 128 MiB, no later trace came out. After 32 kB that unpack to newlines, none came for 147 s.

**Cause.** A batch whose window and content both exceeded a collector's share for zstd was refused, and a batch in a topic cannot be skipped. Empty lines are indexed
one by one.

**Fix.** Such a batch now goes to a decoder of our own, which keeps the window in a temporary file. The library can keep it only in memory, and the
pages of a mapped file would count against the budget. After the batch of 3 kB the next trace now waits under 6 s, and collectors of 64MiB peak at 35 MB.
The decoder refuses a window of over 128 MiB, as the library does by default, or a batch of 1 MB could write 32 GB to the file.

The empty lines were profiled, but no fix was tried. They pass at 4 to 8 million a second. Nearly half of that time goes into the index, and most of the rest
seems to go into unpacking the batch from its start for each further block. So both must change: the index needs one entry for a run of empty lines,
and a decoder must outlive its block. A billion short lines that are not empty would still take long.

**Cost.** About 600 lines that repeat a library. They unpack 40 to 170 MB/s, and only batches that were refused before. A collector then needs room for the
window in `TMPDIR`.

**Tests.** `cargo test -p etg-kafka --lib unzstd`, which also compares the decoder with the library, and `cargo test -p etg --test program a_zstd_window`.
That test and `only_a_large_window_that_is_filled_is_spilled` used to demand the refusal. They now demand all the data, within the same budget.
`cargo test -p etg-source --test reading a_million_empty_lines` shows the index's part in the empty lines, and is expected to fail.
