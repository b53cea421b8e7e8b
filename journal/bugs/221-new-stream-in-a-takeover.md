# 221. A partition that is added during a takeover makes traces wait for a reach more

**Status:** open
**Known issue:** If a topic gets a new partition in the second or so in which the leading assembler changes, or a collector falls silent, the traces of that time wait for one more reach, which is about 11 s in all. They are whole, and there is nothing to do.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 148061000001, whose longest wait was 11.0 s, and in 1061007012, where a silent collector held a cut up. A script waits 10.8 s with the new partition, and 7.2 s without it.

**Cause.** Since the fix of [bug 170](170-outage-within-a-takeover.md), a time without a cut is an outage unless some collector has watched each stream throughout. None can have watched a stream that is new.

**Fix.** None. Leaving new streams out was considered, and not built. Such a stream may have been unavailable in that time, which a cut would have seen, so that would trade a second of waiting for a trace that can be partial.

**Cost.** None.

**Tests.** `cargo test -p etg-sim --test scripted added_during_a_takeover` is a known failure.
