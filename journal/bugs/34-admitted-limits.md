# 34. Four wrong answers that the documents had admitted

**Status:** partly fixed
**Known issue:** (1) On a bucket, a run without `--follow` on another machine ends a live store: always give `--follow`. (2) After a gap in a topic with a reach in lines, later traces can be partial with no mark: use a reach in time with Kafka. (3) Brokers that are all cut off from their controller can get traces cut short.

**How it showed.** By reading the documents. The first two have since been shown by tests, and so has the fourth: the Kafka exporter repeated
traces when the network delayed a commit until after its retry.

**Cause.** (1) A run asks the collectors that the last planner noted, and takes one that it cannot reach for dead. (2) Lost records take no positions, so the
partition's positions are shifted against the others for good. (3) Such brokers never hear that they were deposed, and confirm each other. (4) librdkafka
lacks the transaction protocol of KIP-890.

**Fix.** (4) is fixed: after a commit during which the client has reconnected to the coordinator, the exporter starts a new session, which fences the
delayed copy. The others were not tried. (1) Refuse while the leader's notes in the store keep changing. (2) Mark every trace after such a gap, or let lost offsets take positions.

**Cost.** The exporter learns of the reconnection from librdkafka's debug log, so a new version of that must pass the test.

**Tests.** `cargo test -p etg --test program a_run_without_follow_does_not_end_a_bucket` and `cargo test -p etg-sim --test scripted a_gap_tears_apart` are known
failures. No test stages the third. The fourth has `cargo test -p etg --test program a_commit_that_arrives_after_its_own_retry`.
