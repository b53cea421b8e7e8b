# The documents, run as written

An independent check ran the commands and examples of the README and of `docs/` against 41f1fe3, on one machine. Host names, folders and ports were
replaced by local ones, and most clusters had fewer nodes. The bucket was versitygw, and Kafka was one broker.

**Run, and as described.** `etg up` in each form, `demo`, `generate`, `cat`, `show`, `status`, `top`, `query`, `verify`, `repair`, `accept-gap`, `positions`,
`reconfigure`, `completions`, and both exporters, one of them into a real Jaeger. Nodes by hand from `deploy/etg.toml`, with Kafka and with receivers. The Python SDK with
TLS and a token. Both settings for the OpenTelemetry Collector. Each kind of search. Every flag that the documents name exists.

**Corrected.** The README's `etg cat --format lines` lacked its `--store`. `kafka-transactions.sh find-hanging` does not find an ordinary open transaction, so the runbook
names the commands that do.

**Not run.** `cargo install`, `cargo bench`, `cargo deny`, the `etg-lab` commands, and so none of the measured figures. Kafka's SASL and OAuth settings, systemd, and
`docker build`. The chart was only rendered, with the documented values.

## One trace, in four readers

A trace was followed while it was held, grew, was released and got a late error. The page in Chromium, `etg show` and both of Jaeger's APIs had the same spans and
the same sentences at each step. `etg cat` had the same verdict once it was released. The four also agreed on 404 traces of a capture of Java and Go services, of which 173 were marked and 61 had
late spans. In that capture, all 61 failures that a killed service caused have the call to it as their origin.

## States in which the output stands still

Each was staged on a running cluster, and its remedy was tried.

| State | What ended it |
|---|---|
| The only collector, assembler or receiver is dead | Starting it |
| A stream is silent, or its file is deleted or truncated | `NAME.log.done`, or putting the file back |
| A Kafka transaction is open | Aborting it |
| Kafka has deleted records, the log is full or gone, or its ID is damaged | `etg accept-gap` |
| A part is damaged | `etg accept-gap`, which rebuilds it if it can |
| The disk is full, or `TMPDIR` is missing | Freeing space, or making the folder |
| A killed reader is listed as failing | `etg status --forget` |
