# 34. Four wrong answers that the documents had admitted

**Status:** partly fixed
**Known issue:** (1) On a bucket, a run without `--follow` on another machine ends a live store of files or a topic: always give `--follow`. (3) Brokers that are all cut off from their controller can get traces cut short.

**How it showed.** By reading the documents. The first two have since been shown by tests, and so has the fourth: the Kafka exporter repeated traces
when the network delayed a commit until after its retry.

**Cause.** (1) A run asks the collectors that the last planner noted, and takes one that it cannot reach for dead. (2) Lost records take no positions,
so the partition's positions are shifted against the others for good. (3) Such brokers never hear that they were deposed, and confirm each other. (4)
librdkafka lacks the transaction protocol of KIP-890.

**Fix.** (4) is fixed: after a commit during which the client has reconnected to the coordinator, the exporter starts a new session, which fences the
delayed copy. (2) is fixed: with a reach in lines, every trace after a gap is marked. (1) is fixed for a log of requests (bug 16). For other streams,
the leader would have to renew its notes in the store every few seconds, also while idle, and a run would have to watch them. That and (3) were not
tried.

**Cost.** The exporter learns of the reconnection from librdkafka's debug log, so a new version of that must pass the test. With a reach in lines, no
trace after a gap is ever called complete.

**Tests.** `cargo test -p etg --test program a_run_without_follow_does_not_end_a_bucket` is a known failure. The second has `cargo test -p etg-sim
--test scripted a_gap_tears_apart`. No test stages the third. The fourth has `cargo test -p etg --test program
a_commit_that_arrives_after_its_own_retry`.
