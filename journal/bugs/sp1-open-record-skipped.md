# SP1. A pull could skip a record that another thread had dropped

**Status:** fixed

**Found by** reading `BlockReader::open_records`. It was never seen in a run.

**How it would show.** The pull takes the next record for the missing one. The spans' hashes then do not match, so it fails as if its stream had changed. If no record is left, the collector panics. No wrong span is sent.

**Cause.** The records of a group were first found to be open, and then looked up again, each under a lock of its own. Those that were gone by then were left out.

**Fix.** One lock covers both, and the group ends at the first record that is missing. It costs nothing.

**Test.** None. It takes two threads and an eviction between two locks, and there is now only one.
