# 102. A span can be output twice after a part is given up

**Status:** fixed

**How it showed.** In one of 200 seeds in which a part that was read is destroyed and given up. It fails with the engine of bfd119b too.

**Cause.** That of [106](106-held-trace-is-lost.md). The placeholder replaced the part's records, which were intact, by ones that do not say which spans were
output. After a takeover, the spans that the trace had been released with counted as late.

**Fix.** The same: the placeholder keeps the true records. If the part's pages of records and the saved table are both lost as well, nothing says any more which
spans were output. A span that may be new then goes into a late record, so it is repeated rather than lost.

**Cost.** None.

**Tests.** `cargo run -p etg-sim -- --frozen span_is_doubled_after_a_part_is_given_up`.
