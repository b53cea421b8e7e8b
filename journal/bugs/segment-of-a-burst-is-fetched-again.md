# A segment of a burst is fetched more than three times

**Status:** open

**Found by** the simulator's `log::a_burst_on_a_slow_bucket_keeps_the_waits_and_is_not_read_again`, once its latencies had [shifted](other-latencies.md).

**How it showed.** Collectors with small caches fetched one segment 3.33 times, where three are allowed, and the whole log 1.70 times. That cost requests and no promptness.

**Cause.** Beside its index, the segment's body was fetched four times: at once for the sample of healthy traces, a reach later when it was owned, and by each of two shards for errors that came 15 s late.
The last two fell into different rounds of searching, which is the part that depends on latencies. The first is not needed in a real burst, where the sample takes under one trace in 256 and waits until its blocks are owned.

**Tried.** Letting every sample wait that leaves traces out. The script then passed, and two others failed:

| Script | Result |
|---|---|
| `lateness::work_that_begins_to_outlast_its_request_during_a_fault_…` | Seven traces were partial, as the sample taught too late |
| `hold::a_held_trace_does_not_make_each_window_of_a_backlog_read_it_again` | The streams were read 3.09 times |

Waiting only from one trace in eight on, and only on a bucket, would probably pass all three. It was not built: it would teach a reach later from about 500 traces a second on, to save requests only for collectors that cannot cache one reach.
