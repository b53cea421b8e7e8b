# The index counts as complete while it has expired rows

**Status:** fixed

**How it showed.** `follow::tests::so_it_does_if_sampled_traces_expire_first_…` failed in 3 of 32 runs on crowded cores, with expired sampled traces still counted.

**Cause.** A follower that retention had overtaken went on adding expired rows, and dropped them only at its next regular look at the store.

**Fix.** It looks as soon as it has reached the low watermark. A first guess blamed the time that the sampled traces' follower borrows from the other, and 1 of 32 runs still failed with that changed.

**A second flaw.** A segment that began to expire in memory was never saved, and nothing was shared until all of it had expired. For a while the test hid that by saving first. Such a segment is now saved like any other, and the test no longer does.

**Test.** That test, eight at once on four cores.
