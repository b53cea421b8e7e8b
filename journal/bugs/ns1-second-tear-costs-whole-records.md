# NS1. A second tear cost the whole records before it

**Status:** fixed

**Found by** an independent check of the fix of [503](503-torn-record.md), which had caused it. No release had it.

**How it showed.** A file of protobuf had a second tear within the length that the first torn record claimed. `etg accept-gap` gave up the whole records between them, which were 6 of 37 error traces.

**Cause.** The tear ended at the first record from which others followed each other up to the claimed end. The second tear broke that run.

**Fix.** Such a run only decides whether a record that looks valid is torn. The tear ends at the first valid record in it. A second tear near the claimed end leaves no run, so it also counts if no record begins at that end, and the length that is read there covers a valid one.

**Cost.** If a record quotes another and is then torn, or is followed by bytes that are no record and cover a valid one, the quote is read as a record.

**Tests.** `etg-source`'s `tears::tests::a_second_tear_within_the_length_of_the_first_costs_no_whole_record`, and the check NS1.
