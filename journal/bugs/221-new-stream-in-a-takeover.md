# 221. A partition that is added during a takeover makes traces wait for a reach more

**Status:** fixed

**How it showed.** In the [fresh seed](../fresh-seeds.md) 148061000001, whose longest wait was 11.0 s, and in 1061007012, where a silent collector held a cut up. A script waits 10.8 s with the new partition, and 7.2 s without it.

**Cause.** Since the fix of [bug 170](170-outage-within-a-takeover.md), a time without a cut is an outage unless some collector has watched each stream throughout. None can have watched a stream that is new.

**Fix.** Each look of a collector also shows how many streams there are. A new one is watched from then on, and the time in which the collector saw that it did not exist counts as watched (`cluster/src/collector/lookout.rs`).
Just leaving new streams out would not do, as one may have been unavailable in that time.

**Cost.** None. The wait is as it was if no collector that has kept watch has seen the new stream by the next cut.

**Tests.** `cargo test -p etg-sim --test scripted -- added_during_a_takeover added_and_fails`.
