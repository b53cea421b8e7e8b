# F6. A gRPC backend that compresses its replies gets the same traces for ever

**Status:** fixed

**Found by** an independent check with a `grpcio` server.

**How it showed.** The backend accepted a trace, and the exporter exited with 1. `etg up` started it again, so the trace came ten times in ten seconds.

**Cause.** The client accepted gzip only if it sent gzip. It made up an `Unimplemented` for the reply, which passed for the backend's refusal.

**Fix.** It always accepts gzip, deflate and zstd.

**Cost.** None.

**Not covered.** A reply in snappy is now read too (`foreign_encoding.rs`). One in an unknown encoding goes by its status, with a warning, so a partial rejection in it is not seen.

**HTTP 408** was taken for a fault of the spans, so its `Retry-After` was ignored: 46 requests came during a pause of 8 s. It now asks for a retry, as in OTLP 1.12.

**Test.** `export::answers`.
