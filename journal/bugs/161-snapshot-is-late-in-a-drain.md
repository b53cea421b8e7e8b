# 161. With more than eight errors in a window, a held trace could be shown late

**Status:** fixed

**How it showed.** In the [fresh seeds](../fresh-seeds.md) 7054000005 and 7054000025, with the default settings. The first snapshots came after 10.1 and 11.2 s. Both have a receiver that drains, but the first fails in the same way without any fault.

**Cause.** A trace that is still growing a reach after its error is shown only if its newer spans are pulled ahead, and a part did that for eight new errors. Senders export in batches, so even light traffic can put more into one window. The others
were shown a reach after their last span.

**Fix.** A part pulls ahead for 64. What collectors decompress for that keeps its limit, so [in a system that sends large requests](../../crates/query/README.md#is-a-trace-complete) a trace still appears once it has been quiet for a reach. So do those beyond the 64.

**Cost.** Small systems store more first snapshots. Parts have other contents, and a repair must reproduce them, so the store's version is 8.

**Tests.** `cargo run -p etg-sim -- --frozen snapshot_is_late_during_a_drain`
