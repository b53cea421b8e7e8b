# 42. One small Kafka batch stops all output

**Status:** fixed

**How it showed.** After a zstd batch of 3 kB that fills a window of 128 MiB, no later trace came out. After 32 kB that unpack to newlines, none came for 147 s. A malformed batch
that the broker had let pass, such as gzip with garbage after it, stopped the output for good.

**Cause.** A batch whose window and content both exceeded a collector's share for zstd was refused, as was a malformed one, and a batch cannot be taken out of a topic. Empty lines were indexed
one by one, and their batch was unpacked from its start for each further block.

**Fix.** A batch whose window and content both exceed 8 MiB goes to a decoder of our own, which keeps the window in a temporary file. The library can keep it only in memory, and the
pages of a mapped file would count against the budget. After the batch of 3 kB the next trace waits under 6 s, and collectors of 64MiB peak at 35 MB. Any window is read.

A run of lines that are no spans takes one entry in the index, and a decoder outlives its block.

A batch that has the right checksum and cannot be decoded is read as far as it can be. The record in which it breaks off is filled up with the byte 0xff, and each further one is counted and reported as
malformed. The library tolerates some malformed zstd that our decoder does not. So the size at which ours takes over no longer depends on the budget, or collectors would disagree.

**Cost.** About 600 lines that repeat a library. They unpack 40 to 170 MB/s, and only batches of over 8 MiB from zstd's levels 20 to 22. A collector then needs room for the
window in `TMPDIR`: 128 MiB, or up to 2 GiB if the broker does not check batches. The record in which a malformed batch breaks off may pass for a valid one. A batch that unpacks to gigabytes still takes as long as
that many bytes do, since any of them may be an error span.

**Tests.** `cargo test -p etg-kafka --lib -- unzstd records`, which also compares the decoder with the library, `cargo test -p etg --test program a_zstd_window`, and
`cargo test -p etg-source --test reading a_million_empty_lines`. Three tests used to demand a refusal. They now demand all the data, within the same budget.
