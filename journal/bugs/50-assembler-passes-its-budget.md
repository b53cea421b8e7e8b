# 50. An assembler passes its budget with many late spans, or with many shards

**Status:** fixed

**How it showed.** One late span for each of 80,000 traces took an assembler of 96 MB to 212 MB. One that stood in for 15 others reached 90 MB of 67.

**Cause.** The row of a released trace held the hashes of its spans, up to 2 kB. Each shard had its own copy of every plan in its queue, and buffers of full size: its sorter, its list of rows to search, its arenas and its database's cache.

**Fix.** Those hashes are looked up when a late record is written. The shards share one copy of a plan, and each has only its share of those buffers. The peaks are now 68 MB and 59 MB.

**Cost.** One more lookup in a window that has late spans.

**Tests.** `cargo test -p etg-core --lib the_row_of_a_released_trace`, and `cargo test -p etg --test program stands_in_for_fifteen`
