# NM2. A longer reach resolves alerts while the failures go on

**Status:** open

**Found by** an independent check of the page and the operator's tools.

**How it showed.** About 30 s after `etg reconfigure --reach-time 60s`, every firing alert resolved. Later it fired again.

**Cause.** `heard_until` in `query/src/liveness.rs` counts the output's pause as calm.

**Fix.** None has been tried.

**Tests.** The case NM2, which is an expected failure.
