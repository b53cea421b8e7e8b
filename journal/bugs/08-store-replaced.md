# 8. A receiver acknowledges into a store that was replaced

**Status:** partly fixed
**Known issue:** Running nodes do not notice that a store in a bucket was put back from a copy. They go on acknowledging spans whose traces no reader gets, under a green status. Stop all nodes before you restore a bucket, and start them only once the copy is complete.

**How it showed.** The store was deleted and made anew beside a running receiver. All 100 failing traces that it then acknowledged were missing, under
a green status. The same happened when `etg up` had started before its volume was mounted.

**Cause.** The IDs of the store and the log were compared only at the start. The indexes that a receiver stores are keyed by its own store's secret,
so no pull found their spans.

**Fix.** A segment counts only if the log still has the expected ID afterwards, which is read together with the floors. In a folder it is also read
beforehand. Every node reads the manifest again every 2 s (10 s in a bucket), receivers and assemblers the log's ID too, and exits with an error if
one has changed. In a folder, collectors and assemblers also compare the manifest around each write. There the leader also halts if its last plan is
gone, as when the store was put back from a copy with the same IDs, which an independent check found: 60 of 60 traces that were acknowledged afterwards were
lost.

That is not done in a bucket, where the leader still writes plans beyond the hole, at which readers stop. No fix was tried there. Let
`Store::check_not_put_back` look for the last plan in any pinned store, and send that request together with the new plan's write, since takeovers on a
slow bucket already take too long ([70](70-takeover-on-a-slow-bucket.md)). A copy that is restored object by object can also leave holes further back.

**Cost.** One more small read for each segment, at the same time as the listing, and one for each node in each interval. In a bucket, an old assembler
can still write into the new store for up to 10 s, which then halts, and an old receiver can leave one unacknowledged segment there.

**Tests.** `cargo test -p etg-store a_planner_does_not_go_on_beyond` and `cargo test -p etg --test program replaced::nodes_neither_acknowledge`.
`cargo test -p etg-store a_planner_does_not_go_on_in_a_bucket` is a known failure, and shows what is left on objects in memory. The loss itself was
measured only in a folder.
