# F6. A gRPC backend that compresses its replies gets the same traces for ever

**Status:** fixed

**Found by** an independent check with a `grpcio` server.

**How it showed.** The backend accepted a trace, and the exporter exited with 1. `etg up` started it again, so the trace came ten times in ten seconds.

**Cause.** The client accepted gzip only if it sent gzip. It made up an `Unimplemented` for the reply, which passed for the backend's refusal.

**Fix.** It always accepts gzip, deflate and zstd.

**Cost.** None.

**Not covered.** A server that ignores `grpc-accept-encoding`, and answers in snappy, still stops the exporter. The message names the encoding.

**Test.** `export::answers`.
