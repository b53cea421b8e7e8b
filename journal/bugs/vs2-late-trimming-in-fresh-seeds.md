# VS2. Seeds whose log is trimmed late or never, or whose output resumes late

**Status:** partly fixed

**Found by** the simulator, in [VS1](vs1-fresh-seeds-of-version-15.md) and in earlier sweeps. None of these 24 seeds loses a span.

The guess was that they share two or three known causes. Half do. The others showed four new faults. Each was traced with `--verbose`, which now also shows each plan's faults, the offsets that it needs, and what its tables have saved.

## Fixed

| Seeds | Cause | Fix | Frozen as |
|---|---|---|---|
| 1069091870059 | Span metrics counted a backlog after its last plan. Only a further plan could release it, and idle streams make none | A plan that releases more is worth storing | `span_metrics_count_a_backlog_after_its_last_plan` |
| 236091870115, 1309109190115, 2246091870105 | A receiver failed, came back, and was drained for good before all retries were due. The drain counted as a relapse, which kept the failure open for the patience | A drain that balancers follow is no relapse, as they send the retries elsewhere | `receiver_is_drained_for_good_just_after_a_crash` |
| 2136091870065 | A table that had just taken its shard over lost the race for a checkpoint to one that was a few windows ahead. It took that for damage, and copied every file anew, for over 140 s. The receiver's flapping only made the table large | It saves nothing until it has reached that checkpoint, and then adopts it | `table_loses_its_checkpoint_to_one_that_is_ahead` |
| 2105109190059 | After a record of 1.2 MB, each Kafka interval had one offset. Dozens of offsets without a record followed in the same batch, and each fetched all of it. The caches, which had been blamed, had no part in it | Intervals grow while they find no record | `empty_offsets_follow_a_large_record_in_its_batch` |

A plan that only releases more is rare. Without span metrics the offsets move with the range that is read, which made a plan already. Four seeds with span metrics have 35, 75, 98 and 896 plans both before and after.

## Traced, and left

| Seeds | Cause |
|---|---|
| 1039091870029, 1169091870078, 1239091870108, 2169109190079, 226109190099, 1329068150119 | [154](154-no-sender-is-left.md). The only receiver's replies were lost, and no request was accepted afterwards. The log is kept for the patience, and the run ends before that |
| 2136109190065 | Three shards became one, which copies their files before the log is trimmed. With files of 333 bytes and 100 ms to the bucket, that takes over 100 s. Real files have up to 4 MB |
| 2136091870065, now | Its log is trimmed. But retention's last sweep deletes its objects at 100 ms each, and the end of the streams is recorded over 30 s late. The frozen scenario is this seed without retention |
| 2256091870115 | A receiver is killed, and told to stop before it has started again, so it never does. The log is rightly kept, as in [459](459-sender-stays-with-a-failed-receiver.md). The checker takes the crash for one that ends. It was left as it is |
| 356071300124, 1296770310114, 1276077310108 | [157](157-waits-add-up.md). Refusals have backed senders off to their longest rest, and a failure may hit those retries |
| 3036109190032, 39073190024, 2036077310422 | [105](105-calm-traffic-stops-a-small-log.md). The log holds 16 to 29 segments, and calm traffic fills it before any fault |
| 409770310135, 1409091870136 | The plans wait for a sender's queue that the simulation does not have: in one after a drain has moved senders, and in the other after senders and receivers were paused together. Why the receivers report it is not traced |
| 2386091870143 | The declared failover and the reach take 32.9 s of the 35 s. The release takes 2.3 s more, with 100 ms to the bucket |
| 215770310089 | It has no log. It breaks `an_expired_hold_is_marked_truthfully`, and is not traced |
