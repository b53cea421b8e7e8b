# PO14. One leaked trace ID defeats `--export-limit`

**Status:** fixed from version 14 on

**Found by** an independent check of the policies.

**How it showed.** One failed trace kept growing by ten times the limit, and all of it was exported.

**Cause.** Late records of an exported trace were charged, but never refused.

| Option | Judgement |
|---|---|
| Refuse late records beyond some debt | On paper. In any storm, ordinary traces would reach the backend without their late spans |
| **A leaky bucket for each trace** | Chosen. Only a trace that alone is ahead of the whole limit by 20 s and by 4,000 spans loses late records |

**Cost.** The backend lacks those late records, and nothing there says so. They stay in the store, and `etg status` counts them.

**Test.** `program`'s `export::sampled::a_trace_that_keeps_growing_is_held_to_the_limit_and_others_get_their_late_records`.

**Several leaks** each had a bucket that drained at the whole limit. All buckets now share one drain equally. A common bucket was dropped on paper, as it would refuse a slow job beside the leaks.
The test is `leaks_that_exceed_the_limit_only_together_are_held_to_it_…`.

**Each leak still got its own 20 s.** Eight leaks exported 216,000 spans in a minute, at a limit of 1,000 a second. The buckets now share one capacity too: one is overfull if all together exceed it, and it has more than an equal part.
Letting a new bucket begin as full as the one that it replaces, as Space-Saving does, was dropped on paper. In a storm it would refuse the first late record of ordinary traces. The test is `many_leaks_share_one_head_start`.

**What remains.** Each leak may be ahead by 30 spans, however many there are. Beyond 512 in one shard, some may pass.

**If a sampled trace fails after it has lost late records so**, its error trace was exported without those spans, as they counted as sent. An independent check found that by reading.
The backend had 5,000 of 5,010 spans in the test `an_error_trace_brings_the_spans_that_the_limit_had_left_out_of_its_sampled_trace`. The options were:

| Option | Judgement |
|---|---|
| Treat the sampled trace as never exported | The backend gets its other spans twice. And the limit then judges the error trace anew, and may leave out the error itself |
| Remember with each late span whether it was exported | It is exact, but changes every lookup of copies. Not built |
| **Remember for each sampled trace that some late record was left out, and then mark no span of its error trace as repeated** | Chosen. The error trace still follows the sampled one and is never refused. The backend gets the other spans twice |

The flag is part of the trace's `Routing`. Renewals repeat it, but a late record need not renew its trace, so the first one that is left out writes a record of its own.

**Cost.** What such a trace was denied passes at once when it fails. That happens once for each trace, and its tenant is charged for it.
