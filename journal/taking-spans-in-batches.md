# Taking spans from earlier parts, a batch at a time

**The problem.** Since [PO17](bugs/po17-sampled-job-fails-later.md), an error trace takes the spans that were output earlier as a sampled trace. That was built for a rare job, one trace at a time: two lookups, a list, the old part, a piece, the list again and the piece again.
On a bucket of 40 ms, ten such traces a second stalled all error traces ([CR2 and CR3](bugs/cr2-failing-samples-stall-the-output.md)). The same design missed traces ([CR1](bugs/cr1-sampled-spans-are-not-taken.md)), and overran memory and disk ([CR4](bugs/cr4-taken-giants-overrun-the-budget.md), [CR6](bugs/cr6-taken-spans-fill-the-disk.md)).

**The constraint.** A part must come out the same whoever makes it. Retention may delete the old part between two attempts, so what was taken must be stored first. But batches depend on an assembler's memory, so two assemblers divide one window differently.

| Option | Judgement |
|---|---|
| Keep a list for each trace, and make the requests concurrently | On paper. It still costs two writes and 8 kB of disk for each trace, and reads one old part once for each of its traces |
| One list for the whole part | On paper. Whether a row is released is known only after its search, its pull and its survey, so all rows of a window would have to pass through those before any is written. They need not fit the memory |
| A chain of lists, each for a range of IDs | On paper, and wrong. A rebuilt table examines more rows than a live one. A row that would be released without the taken spans and is held with them would be missing from its range, and so be released as if they were lost |
| **Numbered lists, of which the first that names a trace counts** | Chosen (`store/src/taken_spans.rs`). A writer reads the earlier lists, and adds one for whatever traces they lack |
| Give the rows their spans while copying, and skip the reading back | On paper. It saves a round only for large lists, as a small one is in memory anyway. It needs a second path for the loser of a race, and holds a giant span three times |

**What a batch costs now.** One lookup of the records, the list's absence, the old parts' headers, their pages, and the new list: five rounds, for as many old parts as the memory for replies allows at 128 KiB each.
Traces that come from many different parts still cost two requests and the sampled pages of each such part.

| Case, on a machine with a load of 20 to 30 | Version 15 | Now |
|---|---|---|
| 100 sampled traces a second fail within the lookback, bucket of 40 ms: longest wait of other errors | over 100 s | 8.1 s |
| 10 a second fail after the lookback | over 90 s | 8.1 s |
| Six spans of 14 MB are taken at a budget of 64 MiB | 74 to 90 MiB | 59 MiB |
| `windows/` after 6,000 such traces, with limits of 10 MB | 54 MB | 6 MB |

**The same mistake elsewhere.** Reading every `await` in the table's loops found five more lookups for each trace: an earlier `drop` verdict, the spans that the limit had left out, the postings for `lookback_shortened`, the exceptions of a resent trace, and the requests that overrule shedding.
Resent traces were also pulled one by one. All now go by batches. Only a trace of over 32,768 spans makes lookups of its own. The simulator counts the assemblers' requests, and `taking::assert_no_request_for_each_trace` demands that 400 traces cost hardly more than 4.

**Resending uses the same mechanism** ([KA7](bugs/ka7-kept-trace-lacks-old-late-records.md)). It was tempting to let the exporter read the old parts, but each kind of exporter would then need the logic, and a Kafka transaction could not be repeated once retention had passed.

**Unfinished windows.** Version 15 never read the part of an unfinished window, and marked the trace instead. As the list makes any outcome reproducible, the table now waits up to 5 s for that part.
