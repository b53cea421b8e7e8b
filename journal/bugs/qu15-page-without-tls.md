# QU15. A page that cannot ask the nodes never resolves an alert

**Status:** fixed, except on idle streams

**Found by** an independent check of the page and its alerts.

**How it showed.** Without `--tls`, an alert still fired 125 s after the last failure.

**Cause.** Only the nodes' answers made a silence a calm.

**Fix.** The plans do so too. But no plan is made while no span comes at all, and a store in a folder has no heartbeat. The alert then stays open until spans come again, which `never_resolves.py idle=1` shows. See [the decision](../incidents-as-facts.md), which has the cost and what failed.

**Tests.** `each_alert_fires_once_resolves_only_after_its_end_and_links_to_its_incident`, which has no nodes, and the case QU15.
