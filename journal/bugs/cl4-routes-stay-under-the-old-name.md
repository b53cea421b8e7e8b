# CL4. A Kafka exporter drops late records once its name changes

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** An exporter with `--where` was restarted with a `--name`, or moved to `TOPIC.at-HASH` by itself. It sent none of the 20 late records of its traces.

**Cause.** The checkpoint is in Kafka, and the routes were in the store under the exporter's name.

**Fix.** The routes' folder is named after the cluster and the two topics, as the checkpoint is. The folders of names that the export had under version 15 are read too, and its present one is written until the store has version 16.

**Tests.** `export::identity::late_records_follow_their_traces_to_kafka_under_another_name`.
