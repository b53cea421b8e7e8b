# KB2. A forwarder that is cut off as its receiver restarts is not awaited

**Status:** fixed, but for forwarders on HTTP/1 that share both their address and their resources

**Found by** earlier checks, and shown again by an independent script with real Collectors.

**How it showed.** 143 to 146 of 575 traces were partial and unmarked, if the forwarder did not call itself a Collector, or shared its address and its pods. With a short lookback about 160 lost a span.

**Cause.** Only a Collector's `User-Agent` got a sender noted, and any delivery from its address or with its resources counted as its return.

**Fix.** Any sender but an SDK that carries several resources is a [forwarder](../forwarders.md). Collectors on HTTP/2 are counted: each new connection stands for one. All 575 traces are whole in both cases.

A pool on HTTP/1 has no fixed number of connections, so two such pools with one address and the same pods look like one that is now less busy. Their traces can be partial without a mark. If fewer connections are in use than before, the log is kept, so that no span is lost.

**Cost.** None without a fault. After a restart, a single pool that has shrunk keeps the log for the patience too.

**Tests.** `a_gateway_that_does_not_come_again_after_a_restart_is_missed_beside_one_that_does` in `etg-planner`. `two_pools_with_one_address_and_the_same_pods` there is expected to fail.
