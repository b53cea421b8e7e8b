# 222. While half the collectors are silent, records that Kafka has deleted are not named

**Status:** open
**Known issue:** If Kafka deletes records that are still needed while at least half the collectors are silent, as one of two may be, the output stops and the log says only "no collector answers". Bring those collectors back. The deleted records are then named, and `etg accept-gap` gives them up.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 78061007006, with two collectors, of which one had vanished for good. The assemblers took the lead from each other until the run ended.

**Cause.** The fix of [bug 151](151-gap-is-never-named.md) lets a call fail with the change only once more collectors have reported it than are silent. One against one is not enough, so the call waits as it did before.

**Fix.** Not tried. A tie could be enough. But a first version of that fix halted a sound cluster by believing too few collectors, and a needless halt is worse than a missing message.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen gap_is_never_named_by_one_collector_of_two` is a known failure.
