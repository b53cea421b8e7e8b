# Keeping by ID

The log has every span of the last five minutes, but a trial as a user could keep none of a complaining customer's 61 traces, nor any of the 20 producers to which failing consumers linked.
[The manual](../crates/policy/README.md#keeping-on-request) says what now happens. This entry has the choices. Options without figures were rejected on paper.

## How a request reaches the plans

| Option | Verdict |
|---|---|
| A call to the leader | It is not durable, and needs a running cluster and its certificates |
| A numbered log, as for the settings, with a cursor in the plans | Old entries must be deleted. A stalled writer could then fill a number below the cursor, and a rewind would leave the cursor at a hole |
| A folder of requests and a bell. The leader deletes a request once plans list it | Chosen. Listing an ID twice changes nothing, so there is no cursor, and a new leader lists all that it finds |

Links use the same folder. The part that releases an error trace stores the request beside its pages, so it is as durable as the output, and no shard needs to call another.
If the streams end, the last error traces are released by what would be the last window. So that plan says that a further one follows.
The leader also looks for requests just before it stores a last plan, and amends that if it finds one. It first started again instead, and a seed showed that as a change of leader without any fault.

## How the table keeps a trace

- **The request is a record of the trace**, and not a set in memory. A takeover then needs nothing new, and links at any rate take no memory. It lasts while its window is watched, which gives the lookback after the request.
- **The row is a sampled row**, whose trigger lies in the newest block that the postings name. A trigger at the time of the request would need no lookup. But the hold would then count from the request, so a trace with a lost parent would wait 60 s, and a receiver's fault during the trace would not mark it.
- **The expired postings are always consulted.** An error comes near its trace's start as a rule, so only a trace that seems old by its clocks is looked up there. A request comes at any time.

Two guesses were wrong, and seeds of the simulator showed both. Without a lookback no window is watched, so a request lapsed before the blocks that had already entered were listed. Such a store now refuses requests.
And the trigger first went by all postings. A table that is rebuilt after a gap lacks those of the lost blocks, so its part differed. Now only the blocks count that can still be pulled.

## A trace that was output and not exported

A `drop` policy or the limit may have left it out, and those are just the error traces that people ask for. The output must have it once.

| Option | Verdict |
|---|---|
| Exporters follow a reference to the old part | Their checkpoints count the spans of one part, and the trace's late records lie in unknown parts |
| Write it again as a trace or a late record, with a note | Every reader must know the note, and `etg cat --format items` copies whole pages. One that forgets it prints the trace twice |
| Pull it again, into a section that only exporters read | Chosen. A reader that does not know the section cannot be wrong. The release records the marks of such a trace, so it is resent with them |

A trace can also be exported in part. The limit may have left out its late records, which at first stayed unsent. Or it was exported as a sampled trace and dropped when it failed, and then its first spans came twice.

| Option | Verdict |
|---|---|
| Record the windows whose output was not sent, and look up each span's first window | A span is remembered anew with each copy, and its first record can expire |
| List those spans in the trace's record | Every lookup of a leaked trace would decode them all |
| Note each such span in the index of late spans, under a key of its own | Chosen. It costs an element for each span that is treated unlike its trace, and only a request looks it up |

A sampled trace whose late records were left out had all its spans sent again when it failed. Those elements now say which to send. It is still sent whole if it has over 32,768 spans, or if the oldest of those records has left the lookback, as its elements may then have expired.

## Two races

An independent check found two ways in which a request was confirmed and never served. Both come from reading the folder only at certain moments.

- **A request came while the last plan was being written.** The leader had listed the folder, and the command saw no last plan yet. The leader now leaves a mark before that listing. A command that finds the mark waits for the plan.
- **A ring of the bell was undone.** The first try of an earlier ring landed late, and put the value back that the leader had heard. Once the bell has ever rung, the leader now also lists the folder every 8 s. That costs $1.60 a month on S3, and nothing in a store in which nobody has asked.

## Many traces

`--where` refused over 5,000 traces. To store all requests at once would put them all into the leader's memory, so the command stores them as the cluster takes them, and leaves room for other people's.
The lookback stands still only for those that are stored. So the command warns if it has waited for longer than the lookback exceeds `--since`. It refuses over a million traces.

## Cost

While nobody keeps anything, the leader asks a bucket for the bell once in 2 s, and lists the folder once when it starts. A test counts those requests.

These are single runs of a development build on a folder, at 20,000 spans a second, on a busy machine. The kept traces had one small span each.

| Request | The command took | All were output after | Error traces waited, median and longest |
|---|---|---|---|
| None | | | 7.09 s, 7.45 s |
| 1 ID | 0.10 s | 0.16 s | 6.97 s, 7.33 s |
| 2,000 IDs | 0.91 s | 1.06 s | 6.74 s, 7.20 s |

`--where` with `--since 2m` took 4.1 s.
A run at 100,000 spans a second says nothing about promptness: the machine was so overloaded that error traces waited over 30 s before any request, and 93 s in the end. All 2,001 traces were output once and without marks.
Nothing was measured on a bucket under load.
Without any request, functions of keeping, links and early pieces had 5 of 22,512 samples in a profile of all nodes, at 40,000 spans a second with 15% failing. That misses what the compiler has inlined.

## Planted bugs

The bugs of keeping, early pieces, tenants, routing, rotation and the senders' progress were run for the first time. Five older ones did not compile, and were ported. Two are caught by other tests than those that were named, or may be: `new-member-takes-the-lead` is, and `one-late-request-proves-nothing` now names a receiver's test that it was not run against.
`a-new-leader-reads-no-requests` is **not caught**: in that script the poll of the bell finds the request before the first plan anyway.
