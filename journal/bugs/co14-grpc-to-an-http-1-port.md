# CO14. gRPC to a port with only HTTP/1.1 is retried for ever

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** The exporter kept retrying, where the manual promises exit code 1.

**Cause.** Every failure without a gRPC status counted as a lost answer.

**Fix.** An answer that cannot be a frame of HTTP/2 counts as foreign, like a web page. That ends the exporter only if nothing was accepted since its start.

**Tests.** `program`: `export::stalls::grpc_to_a_port_with_only_http_1_is_refused`.

**What remains.** A server that closes the connection without a word looks like one that has crashed, and is retried.
