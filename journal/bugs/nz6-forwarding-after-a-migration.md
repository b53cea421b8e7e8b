# NZ6. After `etg migrate`, `--forward-to` sends the whole store again

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** All 50 traces arrived twice.

**Cause.** The old forwarder's checkpoint had the name `HOST-PORT`, and today's has `forward-HOST-PORT`.

**Fix.** The migration copies such a checkpoint under both names.

**Tests.** `migrate::forwarding_goes_on_where_it_stood`.
