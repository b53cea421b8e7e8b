# 8. A receiver acknowledges into a store that was replaced

**Status:** fixed

**How it showed.** The store was deleted and made anew beside a running receiver. All 100 failing traces that it then acknowledged were missing, under
a green status. The same happened when `etg up` had started before its volume was mounted.

**Cause.** The IDs of the store and the log were compared only at the start. The indexes that a receiver stores are keyed by its own store's secret,
so no pull found their spans.

**Fix.** A segment counts only if the log still has the expected ID afterwards, which is read together with the floors. In a folder it is also read
beforehand. Every node reads the manifest again every 2 s (10 s in a bucket), receivers and assemblers the log's ID too, and exits with an error if
one has changed. In a folder, collectors and assemblers also compare the manifest around each write.

A store that is put back from a copy keeps its IDs. An independent check lost 60 of 60 traces that were acknowledged after that, as the leader wrote its
plans beyond the hole. Now the leader looks for its last plan whenever it writes one, and halts if that is gone. That alone is not enough, for two reasons.
The other nodes have cached what the copy lacks. And a bucket is restored object by object, so that the hole lies behind the newest plans. So at each of
those intervals, every node also checks the checksum of the newest plan that it knows of, assemblers probe older plans, and they exit if one is gone
(`store/src/witness.rs`). The first search for the newest plan now finds one at any distance beyond a hole. And an assembler does without a saved table
that is newer than the windows, whose records would stand for traces that are yet to be output.

What is acknowledged in those seconds stays in the log. If the cluster has written beyond the hole, it does not start again until `etg accept-gap` has closed
that ([44](44-lost-plan.md)), and those traces are then output.

**Cost.** One more small read for each segment, at the same time as the listing, and one for each plan, at the same time as its write. In each interval, a
collector makes 4 small reads, a receiver about 15 and an assembler up to 80. In a bucket, an old assembler can still write into a new store for up to 10 s,
which then halts, and an old receiver can leave one unacknowledged segment there.

**Tests.** `cargo test -p etg-store -- a_planner_does_not_go_on a_plan_far_beyond` and `cargo test -p etg --test program replaced::`.
