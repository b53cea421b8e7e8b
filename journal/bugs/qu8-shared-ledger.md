# QU8. Two webhooks share a ledger

**Status:** fixed

**Found by** an independent check of the page and its alerts.

**How it showed.** With URLs that differed only after the `?`, one got its notices again after a restart.

**Cause.** A ledger was named by host, port and path.

**Fix.** Destinations that would share that name add a digest of the whole URL, and start from the shared ledger. Always adding it was rejected, as a new token would lose the ledger. That still happens to one of two such destinations.

**Tests.** `each_incident_has_a_key_of_its_own_and_each_webhook_a_ledger`, and the case QU8.
