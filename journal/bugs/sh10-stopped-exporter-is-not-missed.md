# SH10. Nothing reports an exporter that was stopped and never came back

**Status:** fixed

**Found by** an independent check of the chart and the alerts.

**How it showed.** Two minutes after SIGTERM, 240 traces had not reached the backend, and the status was `flowing`.

**Cause.** An exporter deletes its report at a signal, and the status knew only readers that have one.

**Fix.** The leader lists the registered exporters, and calls one absent that has had no report for four intervals, until `etg status --forget`. Keeping the report at a signal would be simpler, but would miss exporters that an earlier release has stopped.

**Cost.** On a bucket, one listing and one for each exporter, every two minutes, and at each look while one is missing.

**Tests.** `program`: `export::failing::an_exporter_is_missed_until_it_is_forgotten_however_it_was_stopped`.
