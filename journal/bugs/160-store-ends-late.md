# 160. On a slow bucket, a store whose streams had ended took half a minute to end

**Status:** fixed

**How it showed.** In the [fresh seed](../fresh-seeds.md) 136054000021, with a retention of 1 ms and a bucket of 100 ms. All traces were output, but 30 s after the last progress the reader had not seen the store's end.

**Cause.** Before it records the end, the leader makes a last pass of retention. The watchdog timed that whole pass as one step, so the leader counted as stuck, and each of its successors began the pass again.
After it came up to 10 s for deleting the saved tables.

**Fix.** During the pass the watchdog times only a probe of the store, twice a second. The tables are deleted meanwhile (`cluster/src/coordinator/writing.rs`). The end still waits for the pass, which in
this seed takes 24 s, as the simulated bucket deletes one object at a time.

In the seed 68061013009 the pass was still at work after 30 s, with 100 ms for each object. The last pass now makes four series of deletions side by side. The end is still not recorded before it, because all nodes stop then, and nobody
would delete the rest. So `etg up` takes longer to exit the more there is to delete. Readers do not wait for that, as they end with the last window's parts.

**Cost.** Two small requests a second while a store ends.

**Tests.** `cargo test -p etg-sim --test frozen store_ends_late`.
