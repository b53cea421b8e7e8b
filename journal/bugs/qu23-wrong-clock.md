# QU23. A host's wrong clock keeps alerts from firing or resolving

**Status:** fixed

**Found by** an independent check of the page and its alerts.

**How it showed.** A host that was 20 minutes behind fired nothing. One that was 10 minutes ahead kept the alert of another open.

**Cause.** The notifier looked at the newest 15 minutes of span time, and all groups shared one silence.

**Fix.** All groups are examined, and each incident has its own silence, by the time of output. See [the decision](../incidents-as-facts.md), which has the cost and what failed.

**Tests.** `each_alert_fires_once_resolves_only_after_its_end_and_links_to_its_incident`, and the case QU23.
