# 15. A valid record that expands beyond 128 MiB is skipped

**Status:** fixed

**How it showed.** A record of 130 kB, with 5,000 spans under a resource of 30 kB, was skipped. Its failing trace was missing, another was partial and
called complete, and `etg verify` said that the store was right.

**Cause.** Collectors and the reference applied the limit by which a receiver refuses a request. A producer of a file or a topic gets no such refusal.

**Fix.** Only receivers apply that limit. What remains for streams is the limit on fields that are scattered between a message's children, which no
encoder writes. `a_record_that_expands_too_much_is_skipped_whatever_its_own_size` demanded the loss, and was replaced by a test that demands every
span of the same records.

**Cost.** A record with many failing spans under a huge resource, which used to be skipped, now delays all output. That is bug
[95](95-huge-resource-stops-output.md). The fix stays, as a wait is less harmful than lost spans.

**Tests.** `cargo test -p etg --test program a_record_that_expands_greatly`.
