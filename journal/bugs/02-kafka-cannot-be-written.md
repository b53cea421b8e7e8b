# 2. While Kafka answers but cannot be written, traces come out partial

**Status:** fixed

**How it showed.** With three brokers whose replication stood still for 8 s, a span that was sent 1 s after its trace's error was acknowledged after 9
s, and was missing from the trace, with no mark. The same happened while too few replicas were in sync. Beyond the lookback such spans were in no
output.

**Cause.** An outage was known only by a broker that did not answer. A high watermark that stands still looks like an idle partition.

**Fix.** A partition that cannot be written has no end, like one whose broker is down, so the planner waits out an outage and needed no change
(`kafka/src/writable.rs`). With each query the client asks the leader where its log ends (`OffsetForLeaderEpoch`), and awaits the high watermark
there: it fails after 1 s without movement, and believes one that still moves after 4 s. If any replica is out of sync, it also reads
`min.insync.replicas`. Nothing is remembered between queries, since collectors take turns at them. The simulator's partitions can now stall, and about
half of a topic's drawn outages are stalls.

**Cost.** One more small request to each leader for each cut, and under load one or two more rounds of `ListOffsets`, 5 ms apart. Where a write with
`acks=all` took 2 s, waits rose from 2 s to 12 to 15 s. All output waits while any partition has too few replicas in sync, even if its producers use
`acks=1`. Without the permission `DescribeConfigs`, a `min.insync.replicas` above half of the replicas is not seen.

**Tests.** `cargo test -p etg-kafka unwritable::` (real brokers), `cargo test -p etg-kafka --lib writable`, and `cargo test -p etg-sim --test scripted
stalled_replication`.
