# NK10. Nothing reports an exporter that fails on a finished store

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** The exporter could not reach its backend, and `etg status` said that all was done.

**Cause.** Only the leader read reports, and a finished store has none. So readers wrote none there.

**Fix.** Exporters report in a finished store too, and the status reads their reports itself.

**Cost.** One more listing for the status of a finished store.

**Tests.** `export::failing::an_exporter_that_fails_on_a_finished_store_is_named_until_it_has_sent_that`, and the case NK10.

**A killed exporter** was still shown as it last reported, and one that got SIGTERM was not shown, since only a leader timed the reports. The status now takes a report's age from the store, and finds the exporters without a report by their checkpoints.
The test is `an_exporter_of_a_finished_store_is_missed_however_it_was_stopped`.
