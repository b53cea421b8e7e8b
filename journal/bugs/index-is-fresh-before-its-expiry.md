# The index counts as fresh before it has applied retention

**Status:** fixed

**How it showed.** `follow::tests::so_it_does_if_sampled_traces_expire_first_…` failed in 3 of 32 runs on crowded cores, with expired sampled traces still counted.

**Cause.** The follower of the sampled traces takes its freshness from that of the error traces. If it was kept from running after its look at the low watermark, it then claimed a much later time.

**Fix.** No follower claims a later time than that of its last turn to look.

**Test.** That test, eight at once on four cores.
