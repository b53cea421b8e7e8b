# NM4. An alert that has fired since a backup never resolves after its restore

**Status:** open

**Found by** an independent check of the page and the operator's tools.

**How it showed.** No `resolved` had come 130 s after the last failure.

**Cause.** The only record of notifications is in the store, and goes back with it.

**Fix.** None is possible, as the server cannot know of a notice that the store has lost. So each alert has an expiry. Alertmanager always had one. A webhook now gets an `endsAt` five hours ahead, and the alert again every four hours.

**Tests.** The case NM4, which is an expected failure. With `case=expiry` it demands the expiry, as `each_incident_has_a_key_of_its_own_…` does.
