# SH8. No alert fires when a sender has the wrong path

**Status:** fixed

**Found by** an independent check of what is shipped.

**How it showed.** All 222 requests got 404, which senders do not retry.

**Cause.** The rule's pattern lacked two outcomes.

**Fix.** It has `unknown_path` and `wrong_method`.

**Tests.** `deploy/monitoring/alerts.test.yml`.
