# NT6, NT7. Span metrics are wrong after a rewind

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** A cluster was killed just after its first new plans, and counted 4,128 of 5,220 spans (NT6). After a rewind of two hours, 1,425 spans became 2,114 (NT7).

**Cause.** Only the rewind of a log of requests was recorded. For files and Kafka the leader went by the newest plan, and took new plans for counted ones.
It told counted records from others by their requests, which it forgets after an hour.

**Fix.** Every rewind is recorded, and the earliest since the checkpoint counts. The checkpoint keeps how far each stream was counted before, and records below that are passed over.

**Tests.** `plans_after_a_rewind_count_although_a_kill_has_come_before_their_checkpoint` and `rewound_spans_count_once_although_their_requests_are_forgotten` in `span_metrics`, and the two cases.

The one block that straddles that point went by its requests in a file with a gap, and in part in a topic with holes in its offsets. It is now cut [by its bytes](nh5-new-spans-at-counted-offsets.md) in a file, and by its positions in a topic.

**What remains.** A partition with a gap has new positions, and with transactions its offsets count no records. As many records of that block as it has holes after the point then go by their requests, and count twice if they are over an hour old.
A collector knows the offsets only of a block's chunks. There is no test, as the simulator has no rewinds with transactions.
