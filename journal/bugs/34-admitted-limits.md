# 34. Four wrong answers that the documents had admitted

**Status:** fixed

**How it showed.** By reading the documents. All have since been shown by tests. In the third, both replicas of a partition lost the controller, which left
it without a leader, and a collector took it for idle. In the fourth, the Kafka exporter repeated traces when the network delayed a commit until after its retry.

**Cause.** (1) A run asks the collectors that the last planner noted, and takes one that it cannot reach for dead. (2) Lost records take no positions,
so the partition's positions are shifted against the others for good. (3) Such brokers never hear that they were deposed, and confirm each other. (4)
librdkafka lacks the transaction protocol of KIP-890.

**Fix.** (4) is fixed: after a commit during which the client has reconnected to the coordinator, the exporter starts a new session, which fences the
delayed copy. (2) is fixed: with a reach in lines, every trace after a gap is marked. (1) is fixed for a log of requests (bug 16). For other streams,
the leader on a bucket notes in the cluster info whether its collectors follow, and if so writes it every 3 s, also while idle. A run that would end
the store is refused if it sees that change twice, and goes ahead after 12 s without a change. A run that is both out of reach and silent for longer
cannot be told from a dead one, after which a run must work unaided. That is listed under [what no design can
fix](../reasons-for-the-limits.md#what-no-design-can-fix). (3) is fixed: a partition's end counts only if a broker that hears from the controller has
contributed to the metadata, or else all brokers have. A broker shows that by its offset in the metadata log, which advances twice a second, and which any client
is told in the answer to ApiVersions. A request that is forwarded to the controller would need a permission, and would stop the output whenever the controller is down.

**Cost.** The exporter learns of the reconnection from librdkafka's debug log, so a new version of that must pass the test. With a reach in lines, no
trace after a gap is ever called complete. A followed bucket takes up to 28,800 more writes a day, and a run that would end it starts 12 s later.
With nodes that are run by hand on a bucket, a collector without `--follow` is refused for as long as the following run's assemblers run, as their
leader writes the heartbeat. They must be stopped too, and the message says so. Each broker gets a small further request every 0.6 s. While no broker
shows that it hears from the controller, as with ZooKeeper, all are asked at each cut, and one that is listed and does not answer delays all traces.

**Tests.** `cargo test -p etg --test program a_run_without_follow_does_not_end_a_bucket`, and `nor_does_it_on_a_bucket` for a run after a crash. The second has `cargo test -p etg-sim
--test scripted a_gap_tears_apart`. The third has `cargo test -p etg-kafka --test brokers deposed::`, with real brokers.
The fourth has `cargo test -p etg --test program
a_commit_that_arrives_after_its_own_retry`.
