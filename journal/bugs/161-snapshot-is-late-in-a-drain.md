# 161. While a receiver drains, a held trace can be shown a second late

**Status:** open
**Known issue:** While a receiver drains behind a slow load balancer, a held trace can first be shown 10 to 11 s after its error. The trace itself is whole, and there is nothing to do.

**How it showed.** In the [fresh seeds](../fresh-seeds.md) 7054000005 and 7054000025, with the default settings. The first snapshots came after 10.1 and 11.2 s.

**Cause.** Not traced. The guarantees say that a drain beside a ready receiver costs nothing.

**Fix.** Not tried.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen snapshot_is_late_during_a_drain` is a known failure.
