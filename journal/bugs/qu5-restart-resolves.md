# QU5. A restart of the page resolves an incident

**Status:** fixed

**Found by** an independent check of the page and its alerts.

**How it showed.** With traces that came a minute late, `resolved` followed a second after each restart.

**Cause.** Until its first new trace, a server took the time from the newest span to its own clock for calm.

**Fix.** Silence is measured from the output, by the plans. On idle streams it is the nodes' time since any stream grew. See [the decision](../incidents-as-facts.md), which has the cost and what failed.

**Tests.** `each_alert_fires_once_resolves_only_after_its_end_and_links_to_its_incident`, and the case QU5.
