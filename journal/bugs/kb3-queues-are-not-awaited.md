# KB3, RC7. Some queues of forwarders are not awaited

**Status:** fixed, but for a cut just after a request to reconnect

**Found by** earlier checks, and shown again by an independent script with real Collectors. RC7 was found by an independent check of the intake, with real Collectors.

**How it showed.** Traces were partial and unmarked if a forwarder fell behind from its start, stayed behind for over a minute, shared a proxy's connections, was spread over 28 receivers, worked its queue off with pauses, or was cut off with a queue or just after a request to reconnect. So they were if a gateway's link became slow while another forwarded the same pods.

**Cause.** Only a sender that had been steady could be late, and only by a track that other senders' fresh requests kept prompt. A constant age became the usual one. A sender without a connection could not be silent.

**Fix.** A queue also shows by the [trend of its age](../forwarders.md#queues), on a connection or among the pools of an address. A forwarder is steady by its deliveries alone.

One that is asked to reconnect was awaited too at first. That [stopped all output without a fault](fs1-others-answer-for-a-forwarder.md), so now only the log is kept for it. If it is cut off before its next request, traces can be partial without a mark.

**Cost.** A forwarder that has gradually fallen behind delays all traces for as long as it stays behind, even if its own source is the cause.

**Tests.** `progress::trend` in `etg-receive`. `a_gateway_that_is_asked_to_reconnect_and_is_then_cut_off` in `etg-planner` is expected to fail.
