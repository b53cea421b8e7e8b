# NM3. After a rollback, an alert resolves under another key

**Status:** open

**Found by** an independent check of the page and the operator's tools.

**How it showed.** An alert fired with its own `groupKey`, and 57fcce70 resolved it with `etg`.

**Cause.** `query/src/notify/message.rs` uses the new keys while the store still has version 13.

**Fix.** None has been tried.

**Tests.** The case NM3, which is an expected failure.
