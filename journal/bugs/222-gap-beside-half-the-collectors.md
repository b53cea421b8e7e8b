# 222. While half the collectors are silent, records that Kafka has deleted are not named

**Status:** fixed

**How it showed.** In the [fresh seed](../fresh-seeds.md) 78061007006, with two collectors, of which one had vanished for good. The assemblers took the lead from each other until the run ended.

**Cause.** The fix of [bug 151](151-gap-is-never-named.md) lets a call fail with the change only once more collectors have reported it than are silent. One against one is not enough, so the call waits as it did before.

**Fix.** A minority still halts nothing, as a first version of that fix halted a sound cluster by believing too few collectors. But while only silent collectors are left to be awaited, the wait is put down to the change that the others have
reported (`cluster/src/dispatch/collectors.rs`). So the log and the status name the deleted records, the leader does not count as stuck, and it goes on after `etg accept-gap`. That is how it was already beside collectors that refuse connections.

An independent check found that the assemblers still took turns if a pull needed those records. Each took itself for cut off, as only silent collectors were left to be awaited. A report of a change now counts as a sign that it is not (`cluster/src/dispatch/peers.rs`).

**Cost.** None.

**Tests.** `cargo run -p etg-sim -- --frozen gap_is_never_named_by_one_collector_of_two`, and `cargo test -p etg-sim --test scripted given_up_beside_a_silent_collector`.
