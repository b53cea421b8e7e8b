# NM4. An alert that has fired since a backup never resolves after its restore

**Status:** open

**Found by** an independent check of the page and the operator's tools.

**How it showed.** No `resolved` had come 130 s after the last failure.

**Cause.** The only record of notifications is in the store, and goes back with it.

**Fix.** None has been tried.

**Tests.** The case NM4, which is an expected failure.
