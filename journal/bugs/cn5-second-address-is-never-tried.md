# CN5. The OTLP exporter never tries a name's second address

**Status:** fixed

**Found by** an independent check of the connectors.

**How it showed.** The first of two addresses dropped all packets. No trace arrived in 200 s.

**Cause.** Connecting had no timeout of its own, so the request's timeout ended each attempt at the first address.

**Fix.** Connecting may take 5 s, which the clients divide among the addresses.

**Tests.** `export::stalls::an_address_that_drops_packets_is_given_up_long_before_the_timeout`.
