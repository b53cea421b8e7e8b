# IN4. A Collector on HTTP/1 is cut off from a healthy receiver

**Status:** fixed

**How it showed.** In an independent check of the intake, a cut of 20 s left 38 or 39 of 40 traces partial and unmarked. None was over gRPC.

**Cause.** Only traces with a span from the very connection that fell silent waited. A Collector closes all but two connections after each request.

**Fix.** A receiver remembers for a minute the connections that have closed. Those with the same address and a shared resource fail and answer with the silent one.
A new connection takes over the ID of such a closed one. Otherwise a busy Collector would need thousands of exposures, and its retries would come on connections that have none.
At first a client that heard nothing got the traces of its healthy twin marked, as each of its retransmissions began a new failure. So a connection that has delivered since the first of those is left out.

**Cost.** About 200 bytes for each connection that has delivered, and under 1 MB for the closed ones. Instances that share both an address and a resource, and close their connections, wait for each other's faults.

**Not covered.** A sender that has no connection open when it is cut off.

**Tests.** `cargo test -p etg-receive just_closed`, `one_sender::a_trace_waits_for_its_sender_although_its_own_connection_has_closed`, and the case IN4.
