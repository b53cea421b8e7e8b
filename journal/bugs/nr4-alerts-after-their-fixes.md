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
Those ten minutes once bounded every sender, so an alert resolved while one was stuck for longer. They now bound only a sender that had fallen silent before its receiver failed. Any other keeps alerts open for as long as it marks traces.
The test is `a_stuck_sender_is_a_fault_for_as_long_as_it_is_awaited_…` in `etg-query`.

A failure that lasts from a store's first second fires no alert, and no fix is possible in general. A shop that has always declined five cards a second sends the same spans as one whose payments broke a moment before `etg` was started.
An alert for the second would fire for every usual failure of every new store. The headline now says that the usual rate is unknown.
For the same reason, such a first failure counts as usual. Another at the same rate fires only after about twice as much calm.

An absolute threshold does not help. A steady four failures a second must fire nothing where they are a tenth of the requests, and by default the store has no count of a service's requests.
The exception is a peer that cannot be reached at all, which is usual at no steady rate. Such a group is presumed to have had 20 s of calm before the store began, and so fires from one trace a second on.
The test is `a_peer_that_is_down_from_the_first_second_is_told_…`.
