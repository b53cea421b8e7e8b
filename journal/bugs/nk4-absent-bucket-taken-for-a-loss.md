# NK4. A bucket that is away for a moment is taken for lost objects

**Status:** fixed

**How it showed.** In an independent check of the connectors, an S3 server's volume was away for 8 s, and came back intact. The cluster halted, and advised a restore or `etg accept-gap`.

**Cause.** The server answers 404 meanwhile, and any 404 counted as an absent object.

**Fix.** A read whose 404 has the code of an absent bucket fails as if the server were down. The store, the log of requests and all readers share that client.

The answer to a `HEAD` request has no code. An independent check of the fix found that the leader still halted with receivers, by its test for the previous plan (NI4). A plan now counts as lost only after a read.

**What remains.** Other tests for an object's presence still say no meanwhile. `etg repair` and `etg accept-gap` were not tried in such an outage.

**Cost.** None.

**Tests.** `cargo test -p etg-store while_its_bucket_is`, and the checks NK4 and NI4.
