# 940. A cluster that is late fetches its log many times, and stays late

**Status:** fixed

**How it showed.** In a burst at 500,000 spans/s on a busy machine, and in a sale at 12M spans/s.

**Cause.** Shards that had drifted apart no longer found each other's records and pages in the collectors' caches.

**Fix.** See [shards that drift](../shards-that-drift.md).

**Cost.** A sample decompresses its records for itself.

**Tests.** `cargo test -p etg-log --test log a_shard_that_is_far_behind`, and `a_block_that_was_opened_for_all_shards`.
