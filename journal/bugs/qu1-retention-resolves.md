# QU1. An incident that goes on is resolved once retention deletes its beginning

**Status:** fixed

**Found by** an independent check of the page and its alerts.

**How it showed.** With a bare `etg up`, 200 traces a second failed without a pause, and the webhook got `resolved` after 100 s.

**Cause.** Incidents were found anew in the retained counts, and there is none without calm before it.

**Fix.** An incident is stored with its start, its usual rate and its count. See [the decision](../incidents-as-facts.md), which has the cost and what failed.

**Tests.** `each_alert_fires_once_resolves_only_after_its_end_and_links_to_its_incident`, and the case QU1.
