# QU22. A first trace with a wrong clock hides the next incident

**Status:** fixed

**Found by** an independent check of the page and its alerts.

**How it showed.** After one trace that was 2 minutes ahead, a minute of failures gave no notice.

**Cause.** The calm before the first trace was subtracted from another trace's time.

**Fix.** The index notes when each group was first output, which gives its calm on its own clock (`query/src/index/histories.rs`). See [the decision](../incidents-as-facts.md), which has the cost and what failed.

**Tests.** `each_alert_fires_once_resolves_only_after_its_end_and_links_to_its_incident`, and the case QU22.
