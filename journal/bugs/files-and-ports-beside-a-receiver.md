# Span files beside a receiver were never read, and a collector took its port

**Status:** fixed

**Found by** an independent check that followed the documents.

**Span files.** With `--listen-otlp`, `--streams` names the place for the log of requests. A folder with span files became that log, their 68 error spans were never read, and the status was healthy. Such a folder is now refused before anything is written.
A first version checked that at each node's start, where a stray `*.log` would have kept a running cluster's nodes from restarting. Only `etg init`, `etg up` and `etg check` do so now.

**The port.** Every role's default port for metrics was 7480, at which the shipped configuration of HAProxy checks receivers. On two of three machines a collector was first, and those receivers were taken for down.

| Option | Why, or why not |
|---|---|
| Exit if the port is taken | It would stop the intake for the sake of metrics, also while a predecessor drains |
| Name another port for HAProxy | It mends no configuration that is in use |
| Have the first node give the port up | That takes a protocol between unrelated processes |
| **A default port for each role** | Whoever scrapes a collector or an assembler at the default port must change that |

With the log in the store's bucket, the status also names a receiver that started without its port. In a folder, reports do not have that port, so only the receiver's log says so.

**Tests.** `program`'s `wrong_input::span_files_beside_a_receiver_are_refused_as_they_would_never_be_read` and `providers::the_status_names_a_receiver_whose_port_for_metrics_is_taken`, and the check PORT1.
