# NR4, NR5, NR6, NR11. Four regressions of the alerts

**Status:** partly fixed

**Found by** an independent check of the fixes for senders and alerts.

**How it showed.** No alert resolved for an hour after a receiver had gone (NR4). A second outage fired none, after one in a store's first minute (NR5). Two incidents became one if the page was away and the cluster restarted (NR6). A resolution had the first notice's count (NR11).

**Cause.** A lost receiver counted as a fault for the senders' whole patience. The usual rate averaged averages since the start. Any later fault counts as having interrupted an incident (`diagnosis/src/course.rs`). The ledger resolves before it extends.

**Fix.** A stuck sender counts for ten minutes at most.

**Tried for NR5.** Taking the usual rate from the history alone made outages fire false alerts. Doing so only for a history without a fault left the case failing. Both were undone.

**Tests.** The four cases are expected failures.
