# IN11. A stuck sender whose batches have over 8 MiB is not waited for

**Status:** fixed

**How it showed.** In an independent check of the intake, a sender with batches of 9 MB stayed at a killed receiver for 50 s. Its trace came out partial and marked. At 7 MB it was whole.

**Cause.** Only the walk that indexes a request found its resources, and so large a request is only counted.

**Fix.** The walk that counts finds them too.

**Cost.** One copy and one hash of each resource in such a request.

**Tests.** `cargo test -p etg-receive too_large_to_index`, and the case IN11.
