# KB3, RC7. Some queues of forwarders are not awaited

**Status:** fixed

**Found by** earlier checks, and shown again by an independent script with real Collectors. RC7 was found by an independent check of the intake, with real Collectors.

**How it showed.** Traces were partial and unmarked if a forwarder fell behind from its start, stayed behind for over a minute, shared a proxy's connections, was spread over 28 receivers, worked its queue off with pauses, or was cut off with a queue or just after a request to reconnect. So they were if a gateway's link became slow while another forwarded the same pods.

**Cause.** Only a sender that had been steady could be late, and only by a track that other senders' fresh requests kept prompt. A constant age became the usual one. A sender without a connection could not be silent.

**Fix.** A queue also shows by the [trend of its age](../forwarders.md#queues), on a connection or among the pools of an address. A forwarder is steady by its deliveries alone, and one that is asked to reconnect is awaited.

**Cost.** A forwarder that has gradually fallen behind delays all traces for as long as it stays behind, even if its own source is the cause.

**Tests.** `progress::trend` in `etg-receive`, and `a_gateway_that_is_asked_to_reconnect_is_awaited_until_it_has` in `etg-planner`.
