# TL13. A machine that was out of reach during a restore returned, and halted the restored cluster

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** It wrote a segment and often a plan of the old history. The cluster halted in eight runs of eight, and once 49 acknowledged traces never came out.

**Cause.** A node looks at its bucket's identity every 10 s, and writers did not wait for that look.

**Fix.** After 5 s without an answer from any bucket, each write waits for a new look (`store/src/bucket/fence.rs`). That covers a pause and a cut alike, without a watch on the process's own time.

**What remains.** A write that had been sent before a cut can still arrive after it. Nothing is acknowledged for it, but it may take `etg accept-gap`.

**Cost.** The first write after such a time takes about four more requests. While the manifest is missing, it fails.

**Test.** `replaced::a_receiver_that_was_paused_while_its_bucket_was_put_back_acknowledges_nothing`, and the test in `fence.rs`.
