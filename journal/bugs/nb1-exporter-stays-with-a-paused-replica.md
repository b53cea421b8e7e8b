# NB1. An exporter over HTTPS stays with a paused replica

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** A balancer had taken a paused Collector out. No later trace was exported in 400 s, although new connections worked.

**Cause.** Over TLS the client speaks HTTP/2, where a timeout ends the stream and not the pooled connection.

**Fix.** A timeout replaces the whole pool, also for `etg metrics --send-to`. Notifications and requests for Kafka's OAuth tokens are rare, and now use no pool. Speaking only HTTP/1.1 was rejected, as each idle connection to the replica would still cost a timeout.

**Cost.** A handshake for each notification and token.

**Tests.** `program`: `export::stalls::a_connection_of_http_2_is_left_once_it_falls_silent`. Notifications and tokens have no test of this.
