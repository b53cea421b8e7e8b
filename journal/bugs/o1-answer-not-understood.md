# O1, F2 and F12. An answer that is not understood counts as a delivery

**Status:** fixed

**Found by** two independent checks, which compared the exporter with public backends and bug reports.

**How it showed.** A backend answered 200 and rejected every span in JSON. Or it gave a health check's JSON, or a web page whose type was not `text/html`. The exporter logged nothing, moved its checkpoint and exited with 0.

**Cause.** Any body that did not decode as protobuf was taken for an empty one. So was a rejection in gzip, or one whose message was not UTF-8.

**Fix.** `export/src/otlp/response.rs` accepts an empty body, or an export response in protobuf or in JSON of any spelling. Every other body is a failure. It ends the export only if nothing was accepted since the start, not even after halving. So a firewall's page for one trace sets that trace aside.

Going by the content type was not enough, as servers name none or a wrong one.

**Cost.** A backend that keeps the spans but answers `OK`, or JSON of its own, no longer works without a Collector before it. Nothing tells it from a server that gives that answer on every path.

**Test.** `export::answers`, a table of answers over HTTP and gRPC, for traces and for metrics.
