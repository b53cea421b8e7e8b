# KA6. On a full disk, a delayed span is dropped before the patience is over

**Status:** fixed in version 16 if another program fills the disk. Open if `etg` does.

**Found by** a review of the limits, as the rest of [ST2](st2-delayed-span-after-retention.md).

**How it shows.** Retention has deleted a trace, and keeps its records for the senders' patience. The disk runs short, the records are given up with a warning, and a delayed span of that trace is acknowledged and never output.

**Cause.** Those records may take only a quarter of the disk's spare room. That went by the free space alone, so another program that borrowed the disk for a few seconds had all of them forgotten for good.

**Fix.** The spare room is counted without what other programs have taken, as it is for traces.

**Cost.** If another program keeps the space, the records stay, and receivers refuse that much sooner. Telling who has filled the disk visits all files, at most every 5 s and only while the records do not fit.

**What remains.** A burst whose own records outgrow a quarter of the spare room still has the oldest forgotten.

| Option | Judgement, on paper |
|---|---|
| Never give them up | Retention would delete stored traces to keep the records of deleted ones. The intake would then stop for good, as records expire by a clock that stands still while requests are refused |
| Keep only the IDs, at 8 bytes a trace | It lasts some twenty times as long, and still ends. Copies of spans that were output would come again as late records, as their hashes are gone. It needs a new stored index that a rebuilt table reads too, and was not built |

No option ends it. A burst can have any number of traces within the patience, and each needs some bits. So a bounded disk must at last either forget one or refuse requests, and senders drop what is refused for longer than their patience.

**Tests.** `program::full_disk::no_deleted_trace_is_forgotten_for_another_program`. `nor_is_one_forgotten_for_the_records_of_a_burst` is expected to fail.
