# NM2. A longer reach resolves alerts while the failures go on

**Status:** fixed

**Found by** an independent check of the page and the operator's tools.

**How it showed.** About 30 s after `etg reconfigure --reach-time 60s`, every firing alert resolved. Later it fired again.

**Cause.** `heard_until` in `query/src/liveness.rs` counts the output's pause as calm.

**Fix.** Each change of the settings counts as a fault for one reach. Every plan has the time of that change, so a server that restarts meanwhile knows it too. Remembering the earlier reach in the server was rejected for that reason.

**Cost.** Any change can put off a resolution by a reach and 30 s.

**Tests.** `the_pause_after_a_longer_reach_resolves_no_alert` in `etg-query`, and the case NM2.
