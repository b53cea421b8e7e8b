# 233. While writes hang at a deposed leader, traces come out partial

**Status:** fixed

**How it showed.** In an independent check, `lab/checks/streams/run ETG kafka-brokers seed=203392`. One of three brokers was cut off from the controller only. Some
9 s later the producer's writes hung, until that broker was back. The output went on meanwhile, and 21 traces lacked a span, 8 of them without a mark.

**Cause.** The controller gives the broker's partitions to others, but the broker never hears of that, and goes on taking records. Its followers have left, so it
acknowledges none. Collectors asked only the new leader, which was healthy and looked idle.

**Fix.** While the controller takes a replica for dead, each query for the partitions' ends also asks that replica. If it claims to lead a partition under an older
epoch, and its log goes on beyond its high watermark, the partition has no end, and the planner waits out an outage (`kafka/src/deposed.rs`). The claim alone
is not enough, as that would stop the output for as long as a broker is cut off that no producer uses. The records stay in its log after their producers have moved
on, so they count for five minutes after a collector has last seen more of them, which is how long librdkafka tries by default.

The same goes for one that refuses writes, as it had too few replicas in sync. Metadata does not name a broker that is taken for dead, so a collector that
starts later asks for its address with `DescribeCluster`. That takes Kafka 4.0. With an older one, such a collector finds the broker only if it is in `--streams`.

An independent check then found three ways in which a write hung unseen. It was stuck on its connection behind one to another topic, so the logs of all topics that the broker claims now count (`kafka/src/other_topics.rs`). If the collector may not describe a made-up topic, some are hidden, and the claim alone counts. A rule that hides only topics of certain names is not noticed. The broker was paused, so what
it has shown now counts until its machine refuses connections. Or the partition was moved off it, so it is now asked for as long as it makes a claim.
And one collector that could not reach or name that broker overrode all that saw the hang, as a query went on to the next collector after any error. It now ends at that error (`cluster/src/dispatch/peers.rs`).
Up to four collectors take turns at those queries, so the hang is found within four cuts if one of them sees it. A deposed leader that none of those can reach is under [what no design can fix](../reasons-for-the-limits.md#what-no-design-can-fix).

**Cost.** Nothing while all replicas are alive. Under traffic, a broker that is cut off from the controller now stops all output until it is reconnected or stopped, or
for five minutes after the last write to it, although producers may have moved on much sooner. Writes to other topics there do the same, and a broker that vanishes with its machine stops the output for the rest of those minutes. Each collector that asks reads the metadata of all topics once. If that has over 1 MiB, which is about 25,000 partitions, it is left unread for the sake of the memory budget, and the claim alone counts. A collector that restarts counts those minutes anew, and one that still counts stops the output for all. The status names
the broker. A replica that is really dead is not awaited once a request to it has failed, so it can delay one query of each collector by a second. In the run above, which has 35 faults,
the longest wait rose from 97 s to 125 s.

**Tests.** `cargo test -p etg-kafka --test brokers -- writes_hang_at_its_old_leader deposed::nor_while` (real brokers), `cargo test -p etg-kafka --lib -- hung_writes beyond_the_limit`, and `cargo test -p etg-sim --test scripted only_one_collector_sees_hang`.
