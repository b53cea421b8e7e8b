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

## The same again, at 8c93ebf0

The commands of the README and of `docs/` were run once more, on the default ports, with one broker, versitygw, a real Jaeger, the Python SDK, and both settings for the OpenTelemetry Collector.
Host names were pointed at loopback, `deploy/etg.toml` had one node of each kind, and the generator ran at lower rates. Each did what its text says. The Collector calls the exporter's name `otlp` deprecated, and takes it.
A bare `etg up` had 112 MB resident, used 1.6% of a core, and showed a trace after 7.0 s.

The four readers were compared on two traces: held, released, expired, and each with a late record. They had the same spans and the same verdict. `etg cat` counts late spans where the others draw them,
and does not say which span is lacking. The documents now say so.

**Corrected.** The list of the store's objects lacked four, and called some immutable that are replaced. The permissions lacked `show`, `accept-gap` and the readers' reports. Receivers with one ID were said to lose nothing.
Figures of earlier engines were removed from five documents, and [performance.md](../docs/sizing.md) now has those of [the cost of the fixes](cost-of-the-fixes.md#benchmarks).

**Not run.** `cargo install`, `cargo bench`, `cargo deny` and the `etg-lab` commands, so no benchmark was repeated. `docker build`, `kubectl`, systemd and Grafana. The chart was only rendered.
Kafka's SASL and OAuth settings and `kafka-transactions.sh`, and the command that prints an exporter's rejections.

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

## Rewriting them for a newcomer

A trial as a new user found a README of which over half was known issues, terms that were used before they were defined, and no guide for a whole migration, for sizing or for a backup.
The README went from 2,855 words to under 800, the guarantees from 6,868 to about 2,300, and `docs/` from 34,378 to under 28,000, although it gained the known issues and a reference of 5,500.

| Question | Choice | The other way |
|---|---|---|
| Where do the guarantees' details go? | What a user can observe is in `limits.md`, and the arguments are [here](reasons-for-the-limits.md). The tests' names are in CONTRIBUTING.md, and the stored objects in ARCHITECTURE.md | One page with a summary on top, which nobody finishes |
| Is the reference a file? | Yes, with each shared flag described once, which saves 2,600 of 8,053 words. The release workflow refuses a stale one | Only a command, which needs a build before one can read it |
| Is the node "collector" renamed? | No. The README says "workers", and the concepts define it | That would change flags, metrics and the chart's objects |

**Run as written, at 1089c6f6.** The tutorial, also with a program from `cargo install --debug --git file://…`. The migration, with the Collector 0.165 and 8,486 spans of a capture: the span metrics counted exactly those, and traces and
metrics reached a backend. A folder's backup and restore. The page behind nginx under `/etg/`, in Chromium: each view loaded and reloaded, and no request or link left the prefix. `aws s3 sync` and the release workflow were not run.

The screenshot is of a capture of the Node.js and Python SDKs, moved to the present. Most of its failing traces were left out, so that one group surges.

The prices for 10,000 and 100,000 spans/s are from one run each of `etg-lab bench target-sale --seconds 90` at 1089c6f6, in the dev profile on a busy machine. Both answers were right. The second missed its aim for waits, with 10.4 s.
