# F7. All webhook messages share one key

**Status:** fixed

**Found by** an independent check with real third-party programs.

**How it showed.** When one of two incidents ended, the key `etg` was `resolved`, which closes the whole page at a pager.

**Cause.** The key was constant, and the status was that of the changed alerts.

**Fix.** Each incident has its own message, `groupKey` and `commonLabels`. Alerts that an earlier release fired keep `etg`, which resolves with the last of them. Repeating all firing alerts in each message was rejected, as a chat would show them again. A cascade now costs a request and a write of the ledger for each incident.

**Tests.** `each_incident_has_a_key_of_its_own_and_each_webhook_a_ledger`, and the case F7.
