# QU15. A page that cannot ask the nodes never resolves an alert

**Status:** fixed

**Found by** an independent check of the page and its alerts.

**How it showed.** Without `--tls`, an alert still fired 125 s after the last failure.

**Cause.** Only the nodes' answers made a silence a calm.

**Fix.** The plans do so too. No plan is made while no span comes at all. So the leader also writes how long the streams have been idle into the cluster info, which it replaces every 5 or 10 s anyway.
A server believes only a version that it has seen replace another, so a dead cluster's last word ends nothing. Such a page resolves up to 20 s later. See [the decision](../incidents-as-facts.md), which has the cost and what failed.

**Tests.** `each_alert_fires_once_resolves_only_after_its_end_and_links_to_its_incident`, which has no nodes, `silence_ends_an_incident_for_a_page_that_cannot_ask_the_nodes`, and both cases of QU15.
