# 160. On a slow bucket, a store whose streams had ended took half a minute to end

**Status:** partly fixed
**Known issue:** On a slow bucket, a store with a short retention can take over 30 s to end after its streams have. Readers that follow it wait for that long. This was seen only in the simulator, and nothing is lost.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 136054000021, with a retention of 1 ms and a bucket of 100 ms. All traces were output, but 30 s after the last progress the reader had not seen the store's end.

**Cause.** Before it records the end, the leader makes a last pass of retention. The watchdog timed that whole pass as one step, so the leader counted as stuck, and each of its successors began the pass again.
After it came up to 10 s for deleting the saved tables.

**Fix.** During the pass the watchdog times only a probe of the store, twice a second. The tables are deleted meanwhile (`cluster/src/coordinator/writing.rs`). The end still waits for the pass, which in
this seed takes 24 s, as the simulated bucket deletes one object at a time.

**What is left.** In the seed 68061013009 the pass is still at work after 30 s. The simulated bucket takes 100 ms for each object, so a bucket that deletes many in one request would be done sooner. To record the end before the pass was not tried.

**Cost.** Two small requests a second while a store ends.

**Tests.** `cargo run -p etg-sim -- --frozen store_ends_late_on_a_slow_bucket`. The frozen `store_ends_later_on_a_slow_bucket` is a known failure.
