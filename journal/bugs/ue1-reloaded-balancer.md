# UE1. After a reload of HAProxy, a lost machine makes SDKs drop their spans

**Status:** fixed

**Found by** an independent trial of the manual.

**How it showed.** HAProxy was reloaded to list a third machine, and the first was lost a minute later. Two of three Python processes dropped every batch for 200 s.

**Cause.** The old HAProxy process keeps its connections for as long as they are used, and checks no server. An SDK uses its gRPC connection for life.

**Fix.** `hard-stop-after 3s` in `haproxy.cfg`. The checks take up to 7 s to find a lost receiver, and a reload can interrupt them, so the two add up to the declared 10 s.

**Cost.** A reload breaks the requests that are in flight 3 s later, and senders retry those.

**Test.** `program sender_configs::haproxy_closes_the_connections_of_the_process_that_a_reload_has_replaced`.
