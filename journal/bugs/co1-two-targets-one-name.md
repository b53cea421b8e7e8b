# CO1. Two exporters to one host share a checkpoint, and both tenants lose traces

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** Two exporters without `--name` differed by a tenant's header, and started before the first trace. With `--shares 4`, each tenant got half. Without shares, retention followed whichever had saved last.

**Cause.** The targets were compared once, when a share began, and only if that share had sent something. The same held for two exporters with one `--name`, and for Kafka exporters to two clusters or topics, which were never compared. A query that follows no path, as in `http://host?tenant=a`, was not part of the comparison.

**Fix.** `exports/NAME/target` has a hash of the target (`export/src/claim.rs`). A start replaces it if it has `--name`, or if no share has sent anything. A Kafka exporter always may, as its real checkpoint is in its own cluster. Every process reads the hash at each heartbeat, before each save and before it deletes spans that were set aside, and exits with an error if it is another.

| Option | Why not |
|---|---|
| The hash in each heartbeat | An undivided export has none, and two processes could not tell which is the newer |
| Refuse the second exporter | A first attempt with a wrong token would block the name |
| Include the host, or the client's certificate | Copies of one export may reach a backend by different addresses, and certificates are renewed |

The first version made the displaced process panic: its other shares were still at work when the runtime shut down. Any error of one share could do that before. They are now stopped first.

**Cost.** One small read for each save and each heartbeat.

**Hosts, certificates and turns.** Targets that differed only by host or client certificate still counted as one, and two that took the name in turns each missed what the other got.
A second tag now has the host and the certificate's subject, or the Kafka cluster's ID. A checkpoint without it adopts the first that it meets. The store also remembers each OTLP target that has sent, and refuses one that returns after another.
A Kafka exporter without `--name` leaves the default name to another cluster's export, unless that is retired. `--same-backend` overrides the rules for OTLP, and `etg up` gives it, as it runs one exporter.

| Option | Why not |
|---|---|
| Demand a flag for every change of the target | The manual promises that `--name` is enough to replace a URL or a token |
| Compare the port too | One backend has a port for each protocol, and copies behind local proxies differ only by that |

**Not covered.** The second target under one `--name` still begins at the checkpoint, as that is what a move looks like. Backends that differ only by their port count as one.

**Tests.** `export::copies::of_two_tenants_that_start_before_any_trace_the_first_stops_and_the_second_gets_all`, `a_displaced_exporter_leaves_what_is_set_aside_to_its_successor` and `a_kafka_exporter_stops_when_its_name_is_taken_for_another_topic`.
`hosts_do_not_share_a_name_or_take_it_in_turns_…`, `a_renewed_client_certificate_keeps_the_checkpoint_…` and `a_kafka_exporter_leaves_its_default_name_…`.
