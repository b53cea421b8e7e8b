# PG16. A paused receiver resolves the alert

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** With the sender at the first of two receivers, pausing that resolved the incident. The status said that nothing held output up.

**Cause.** Output was flowing for all other senders, so the silence counted as calm.

**Fix.** No silence counts while the plans have an outage or a sender that may be stuck (`query/src/liveness.rs`). The status names those senders. Its condition stays `flowing` until traces stall. See [the decision](../incidents-as-facts.md), which has the cost and what failed.

**Tests.** `each_alert_fires_once_resolves_only_after_its_end_and_links_to_its_incident`, and the case PG16.
