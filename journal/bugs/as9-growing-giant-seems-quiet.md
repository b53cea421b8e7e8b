# AS9. A large trace that is still growing is released as whole

**Status:** fixed in version 14

**Found by** an independent check of the assembly.

**How it showed.** Jobs of 480,000 spans gained a span every 4 s. Of 13, 8 were cut short without a mark.

**Cause.** Beyond 32,768 spans a Bloom filter tells copies from new spans, and near the cap it errs once in 50. The span was still output, but it did not count as an arrival, so the trace seemed quiet.

**Fix.** Such a trace's spans are read before each decision anyway. That pass now strikes each pulled span from the presumed copies, and those that are left count as arrivals.

**Options not taken.** Taking every entry for new would let retried requests prolong the wait. Keeping all hashes would take 8 MB a row. A first test gave a job of 480,000 spans 150 steps. It failed as it should, but took 150 s, so the test now searches for a span that the filter mistakes.

**Cost.** One lookup in a small set for each span of a giant trace.

**Tests.** The simulator's `giants::a_giant_job_is_not_quiet_while_it_has_a_new_span_that_seems_a_copy`.
