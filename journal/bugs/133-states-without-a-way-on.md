# 133. One damaged object could stop a store for good

**Status:** fixed

**How it showed.** Each kind of object in a store with a log of requests was damaged or deleted, under traffic, beside a running cluster and before a restart. Whenever the output stood still, the command was
run that `etg status` named, or else the one in the error of `etg up` or `etg cat`. Three kinds left only a backup or a new store, although every trace and span was intact: the manifest, the ID of the log, and the newest
low watermark, which a copy of a live store can lack as well. The same held for a gap. With the first low watermark lost, `etg accept-gap` gave up windows that retention had deleted, and then failed.

**Cause.** Nothing else says what the manifest or a gap does. The ID of the log had no checksum, so a damaged one passed for that of another log. And no command wrote a low watermark.

**Fix.** `etg init`, `etg up` and `etg accept-gap` keep a spare copy of the manifest and of each gap (`store/src/spares.rs`), and the last restores from it. The log has its ID twice. `etg accept-gap` also writes
the first low watermark again, and derives the newest from the oldest part. The errors and the status name the command, and the verdict for a halt says that the cluster must then be started again.

If a node refuses to start for its streams, the status says only that the cluster is stopped and how to start it, and the node's error names the remedy. Damage to an old part or plan shows in the
status once a reader has stopped at it ([184](184-old-damage-is-not-in-the-status.md)).

**Cost.** A few small requests at each `etg init` and `etg up`. The store has a folder `spares/`, and the ID of the log has another format.

**Tests.** `cargo test -p etg --test program -- a_damaged_manifest_gap a_lost_low_watermark`.
