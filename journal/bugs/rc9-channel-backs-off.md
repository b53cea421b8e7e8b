# RC9. A gRPC channel backs off for longer than traces wait

**Status:** fixed

**Found by** an independent check of the intake, with real Collectors.

**How it showed.** Twelve Collectors had no route for 112 s, and some connected only a minute after that. 354 and 850 of 2,364 traces were partial.

**Cause.** The reset of the old connection counted as the Collector's return, and only its exporter's backoff was added.

**Fix.** A reset is no answer. If it comes within the lease, traces wait until the Collector delivers, for up to gRPC's backoff. All 2,364 traces are whole.

**Cost.** After such a reset the wait can reach five minutes.

**Tests.** `a_reset_late_in_the_lease_leaves_time_for_the_channel_to_connect` in `etg-planner`.
