# QU7. The store's ID is in logs, and in a file that all can read

**Status:** fixed

**Found by** an independent check of the query server.

**How it showed.** Without TLS, a collector admitted a caller with the ID from a log or from a checkpoint of `etg cat`.

**Cause.** The index's folder was named after it, and its path is logged. The checkpoint had the default mode.

**Fix.** The folder is named by a SHA-256 of the ID, and an existing one is renamed. The checkpoint is for its owner only, which keeps its format.

**What remains.** The Kafka exporter's transactional ID and the keys of its checkpoints have the ID.

**Tests.** `cargo test -p etg --test program the_stores_id_is_in_no_log`.
