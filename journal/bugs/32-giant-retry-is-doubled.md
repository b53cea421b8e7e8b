# 32. A retry of a very large trace outputs its spans twice

**Status:** fixed

**How it showed.** The requests of a trace of 70,000 spans were sent again, and up to 70,000 of them came out a second time.

**Cause.** Only the first 65,536 spans of a trace were remembered. A late record of over 32,768 was neither compared nor remembered. Copies were missed among over 32,768 spans with one start time.

**Fix.** Every span is remembered as it is written. The spans of a giant late record are looked up in batches while they are sorted. The spans with one start time are compared in a temporary database if they are too many. `etg verify` no longer excuses such copies.

**Cost.** About 12 bytes in the store for each span of a giant trace, for a day. An ID that leaks for hours has its late spans looked up among all of those.

**Tests.** `cargo test -p etg --test program hold::no_copy_of_a_giant_trace`. It replaces a test that demanded a doubled span.
