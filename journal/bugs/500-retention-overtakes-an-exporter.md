# 500. Retention deletes traces that an exporter has not sent

**Status:** partly fixed

**How it showed.** In an independent check, a bare `etg up --forward-to` lost 3,340 of 13,005 traces while its backend answered 503 for 104 s.

**Cause.** Retention knew nothing of exporters, and `etg up` has a limit of 500 MB by default.

**Fix.** An exporter's checkpoint pins the low watermark. See [the design](../retention-behind-exporters.md).

**Tests.** `program`: `export::retention`.

**What remains.** An exporter that is gone for good pins retention until the disk is full, as the case 500 shows. It now makes the status `reader_failing` at once ([SH10](sh10-stopped-exporter-is-not-missed.md)).
An operator who prefers the intake to that exporter's traces can give `--forget-exporters-after`. The leader then forgets an exporter that has held retention back for that long without running, and never one that runs but fails.
The test is `an_exporter_is_forgotten_in_time_only_if_it_does_not_run`. It is no default, as the store cannot tell such an exporter from one whose machine will come back, and to release that one would lose acknowledged traces, while a full disk only tells senders to retry.

**Why no fix is possible.** Take two histories that are the same until the disk is full. In one, the exporter never comes back. In the other, it comes back a second later.
To accept a further trace, `etg` must delete an unsent one, and does so in both. In the second, that breaks the promise that a node which is away costs time and no trace. Only the operator knows which history it is, and `etg status --forget` says so.
