# PO17. A sampled job loses its first spans by failing

**Status:** fixed

**Found by** an independent check of the policies.

**How it showed.** A policy matched a job after 150 s, and the job failed after 400 s, while it was held. 94 of its 400 spans were stored nowhere. Without the error, all were kept.

**Cause.** The error replaced the sampled row by one of its own, which looked back only from the error.

**Fix.** The new row keeps the origin of the sampled row, and so its lookback, the part of the log that it pins, and what was saved of it. A record says so for a takeover.

**Cost.** Such a trace pins the log for up to one more lookback, and its spans are pulled a second time. An error trace can now have more spans with policies than without.

**Test.** The script `sampled::a_held_sampled_trace_loses_no_span_by_failing`.

## A trace that was output already

**How it showed.** The job was output as sampled at the end of its lookback, grew by late records, and failed later. The error trace had only the spans of its own lookback. The case is `policies/fails_later.py case=out`.

| Option | Judgement |
|---|---|
| Pin the log for as long as a sampled trace grows | On paper. A leaked ID would pin it for ever, and a job that pauses is not covered |
| Save the spans of growing sampled traces in the table | On paper. It stores them twice, for the few that fail |
| Copy the spans while the error trace is written | On paper. The hold rule would still see a missing parent, and mark a whole trace `hold_expired` |
| Copy them at every examination | On paper. A rebuilt table examines at other times, and each snapshot would read the parts again |
| **Copy them when the row is about to be released, and examine it again** | Chosen (`table/src/outputs.rs`, `assembler/src/table/outputs.rs`) |

Each late record of a sampled trace now leaves a record with its spans' hashes, under a key of its own. A part is read only if its hashes show a span that the row lacks.
Records from before the lookback are looked up only in a batch that has a trace with an old start or an open end, as that lookup covers a day.
A budget of reads for a whole window was dropped on paper: a rebuilt table examines more rows, and would spend it differently.

**Cost.** One record for each late record of a sampled trace. All traces of a window wait while a job's parts are read, four at a time. A job that lacks a parent still waits for its hold first.
The first version overflowed the simulator's stack, since the readers lay in the step's future. They are boxed now.

**Test.** The script `sampled::a_sampled_trace_that_fails_much_later_has_all_its_spans_as_an_error_trace`.

**Reading the sampled parts directly failed.** Three of about 300 fresh seeds broke `parts_are_reproducible`: retention had deleted a sampled part when the trace was released, and a later rebuild still found it.
No plan can promise those parts, as each retained window would then keep a further period of them. So the first assembler stores what it could take beside the new part, and all others use that (`store/src/taken_spans.rs`).
Two more seeds had wrong marks. A trace whose sampled spans are gone now gets `began_before_lookback` only if it has no other mark, and `lookback_shortened` is lifted if the sampled output was unmarked and still watched at the error.
Those five of 400 seeds then passed, as did 400 fresh ones from 683500000. Two are frozen.

**What remains.** If retention has deleted the sampled trace, the error trace lacks those spans and is marked. Since version 16, [a whole batch of traces takes its spans at once](../taking-spans-in-batches.md).
The trace can be whole and still be marked `began_before_lookback`, as nothing proves that the sampled trace was watched without a break. Late records that an earlier release wrote are not found.

## What an independent reading found

| Finding | Fix |
|---|---|
| **A partial trace lost its mark.** A short root was output as sampled, a child came when it was no longer watched, and an error came after that child's postings had expired. The taken root closed the only open end | A trace that gains a span in this way is marked, unless the sampled output is proven complete. So a whole one is now marked however long ago it was sampled, as it was before within the expired postings |
| A part of an unfinished window was skipped in silence, although a release in it has spans that are up to two lookbacks old | The trace is marked if it is known to lack one of them. This takes a backlog, and has no test |
| A record of over 256 spans has no hashes, so its part was read only for a trace that seemed partial, and its loss made no mark | A part that is older than all of the row's blocks counts as lacked |
| Lifting `lookback_shortened` could leave a trace unmarked that had lost a span from before its lookback, as the expired postings were not searched | A trace that is older and longer than its lookback gets `began_before_lookback` instead |
| A span that the row had ahead counted as lacked. With the first fix, that marked a whole trace in the frozen `sampled_traces_make_a_span_seem_usual` | Those count as present |
| Only the first read of each part was under the watchdog | All are |

The first has the script `sampled::an_error_trace_that_takes_its_root_from_the_sampled_output_…`, and the third and fourth have unit tests.

One finding was only read: a late record that was over the limit on exports counted as exported with its trace. [KB14](kb14-sampled-trace-is-sent-twice.md) has the end of that.
