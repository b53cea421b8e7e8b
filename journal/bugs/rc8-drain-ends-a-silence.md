# RC8. A receiver's drain counts as a silent Collector's return

**Status:** fixed

**Found by** an independent check of the intake, with real Collectors.

**How it showed.** A Collector was paused for 110 s, and its receiver was replaced ten seconds in. About 257 of 675 traces were partial, about 80 of them unmarked.

**Cause.** Every close of a silent connection but an eviction was noted as an answer.

**Fix.** A close by the receiver is no answer. Nor is one by the other end of a forwarder's connection from 5 s on, as that may be a balancer. All 675 traces are whole.

**Cost.** A forwarder that is killed after a silence and never comes back is awaited like one that has vanished.

**Tests.** `a_close_ends_a_long_silence_only_if_it_can_be_the_senders_own` in `etg-receive`, `nor_does_a_reset_but_only_the_gateways_own_delivery` in `etg-planner`, and the seeds `gateways_lose_no_span`.
