# 42. One small Kafka batch stops all output

**Status:** open
**Known issue:** A Kafka producer can stop all output with a zstd batch of 3 kB that fills a window of 128 MiB, until collectors get `--memory 1GiB`. With `--input lines`, a batch that unpacks to a billion empty lines stops it for minutes. Let only trusted producers write to the topic.

**How it showed.** After such a batch of 3 kB, no later trace came out. After 32 kB that unpack to newlines, none came for 147 s.

**Cause.** A batch whose window and content both exceed a collector's share for zstd is refused, and a batch in a topic cannot be skipped. Empty lines are indexed
one by one.

**Fix.** Not tried. Decompress such a batch through a temporary file, and pass runs of empty lines in bulk.

**Cost.** None yet.

**Tests.** `cargo test -p etg-kafka --lib a_batch_that_fills_a_window` is a known failure. No test shows the empty lines.
