# KB1. A paused forwarder is not noticed

**Status:** fixed over HTTP/2. Open behind a proxy of requests, and on HTTP/1 for a forwarder that is no Collector

**Found by** earlier checks, and shown again by an independent script with real Collectors.

**How it showed.** One of two Collectors was paused for 40 s. 83 of 475 traces were partial and unmarked if it had another `User-Agent`, and as many behind HAProxy in its mode `http`.

**Cause.** Only a Collector's name earned a ping. And a proxy of requests answers a ping itself.

**Fix.** Every forwarder on HTTP/2 is pinged, and all 475 traces are whole. For the proxy, see [what was tried](../forwarders.md#what-a-proxy-hides).

**Cost.** A forwarder on HTTP/2 that does not read from an idle connection counts as silent.

**Tests.** `a_forwarder_on_http2_is_pinged_whatever_its_name` in `etg-receive`. `program::one_sender::a_trace_is_whole_or_marked_if_its_gateway_is_paused_behind_a_proxy` is expected to fail.
