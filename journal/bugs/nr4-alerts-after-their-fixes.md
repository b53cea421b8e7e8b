# NR4, NR5, NR6, NR11. Four regressions of the alerts

**Status:** fixed

**Found by** an independent check of the fixes for senders and alerts.

**How it showed.** No alert resolved for an hour after a receiver had gone (NR4). A second outage fired none, after one in a store's first minute (NR5). Two incidents became one if the page was away and the cluster restarted (NR6). A resolution had the first notice's count (NR11).

**Cause.** What a server knew of calm depended on when it had looked. It kept only the end of the last fault, so after an absence any fault seemed to have followed an incident at once. The usual rate averaged the averages of its looks,
in which a store's first minute counted about twice. The ledger resolved an alert before it had taken in the absence. And a record that only pins the log for a lost receiver counted as a fault.

**Fix.** A server keeps the stretches of all faults, and derives everything from the stretches between them. See [the decision](../heard-stretches.md), which has the cost.

**Tried before for NR5.** Taking the usual rate from the history alone made outages fire false alerts. Doing so only for a history without a fault left the case failing.

**Tests.** `etg-query`: the six in `follow::incident_tests::calm`. The four cases.

**What remains.** A sender that has exited shortly before its receiver keeps all alerts open for ten minutes, as it looks like one that is stuck.

A failure that lasts from a store's first second fires no alert, and no fix is possible. A shop that has always declined five cards a second sends the same spans as one whose payments broke a moment before `etg` was started.
An alert for the second would fire for every usual failure of every new store. The headline now says that the usual rate is unknown.
For the same reason, such a first failure counts as usual. Another at the same rate fires only after about twice as much calm.
