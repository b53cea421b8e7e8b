# CO10. An undivided exporter that was paused reports a loss that never happened

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** Of two exporters without shares, one was paused while the other sent everything and retention followed. It then reported 2,470 traces lost, which the backend had.

**Cause.** It saved its old checkpoint over the other's, and then took that as proof that nobody had sent the deleted windows. The guard of [1242](1242-false-loss-after-raising-shares.md) held only for shares, and only after 3 s without a save.

**Fix.** A save is a compare-and-swap (`store/src/checkpoint_log.rs`). A process that finds another's checkpoint saves nothing for as long as that one is further. No clock decides it. The status of a copy that waits for its backend also asks whether another has sent what retention has deleted.

**Cost.** A copy that is behind another reads that one's checkpoint once a second.

**Test.** `export::copies::an_undivided_exporter_that_wakes_does_not_put_the_checkpoint_back`.
