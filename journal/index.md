# The index of `etg query`

This is the first index. [Segments](index-in-segments.md) have replaced it.

**Problem.** Among 5 million traces, find one by ID in 50 ms and any tag's in 500 ms, while 500 more come each second
and at times 20,000. The store is ordered by window alone.

## SQLite, with FTS5 for the terms

A trace has dozens of facts to search by, many of them unique, such as a user's ID. In a B-tree each is a write to a
random page. FTS5 writes sorted runs and merges them. Each fact is hashed to a word of 11 letters, the trace's ID too, so
no table grows in random order, and no span's text is ever parsed as a query. Rows, terms, counts and the bookmark change
in one transaction: a process that is killed counts nothing twice.

Not tried: Tantivy, which would need a second engine beside it for the counts, and DuckDB, for the size of its build.

## A copy of each trace

The plan was to keep only bookmarks. But a part is read a page at a time, and in a burst a page is tens of megabytes. One
trace from the store takes 60 ms (p99 112 ms), and a search in Jaeger's API returns 20 or 100. So the index keeps the
spans too, compressed in runs of 64 KB: 1.4 ms. It also spares a bucket a request for each trace. The price is disk: 8.6 GB
beside a store of 5.0 GB. Downloads still come from the store.

## Measured

`cargo bench --bench query --profile dev` (optimisation level 2, with assertions), one run, files in memory, on 32 cores
that other work kept at a load of 35 to 145. Because of that load the indexer's threads were set back to normal priority
after two minutes; at their own they had managed 5,000 traces a second. A release build and a cold disk were not measured.

| Load | Indexed a second | Cores | |
|---|---|---|---|
| 5.7 million traces at once | 10,300 | | 551 s |
| The sale, 500 a second | all | 0.10 | At most 0.2 s behind |
| A burst, 20,000 a second for 20 s | 11,600 | 1.7 | Level again 14 s after its end |

With 6.1 million traces and the sale going on, 300 requests of each kind, made from traces drawn from the whole store:

| Request | p50, ms | p99, ms |
|---|---|---|
| By ID: the page, legacy, v3 | 1.8, 1.3, 1.4 | 2.9, 3.0, 2.7 |
| The page's search, 100 traces: service and operation | 2.9 | 6.1 |
| any tag | 2.9 | 8.5 |
| a tag and an unrelated origin | 4.4 | 29 |
| a tag, in one past minute | 4.0 | 16 |
| service and duration | 13 | 123 |
| Jaeger's search, 20 traces: service and operation | 19 | 66 |
| service and error | 19 | 39 |
| service and tag | 22 | 170 |
| service and duration | 23 | 381 |
| Groups, for 5 minutes to a day | 15 | 54 |

The peak of memory was 282 MB of 512.

**It does not keep up with a burst**, it catches up after one: a burst of ten minutes would leave it some four minutes
behind. Both of its threads, one that decodes and one that writes, were then nearly busy, so more speed takes several
index files side by side. "Behind" on the page is the time since it was last level, which is more than the true lag.

## What failed

- **Durations in four classes for each doubling, without a top.** "Longer than" is an OR of classes, and each is looked
  up in every run: p99 was 478 ms at 1.6 million traces. There are now 39 classes in all.
- **Jaeger's duration is a span's, not a trace's.** Narrowing by the trace's left so many to open that the benchmark had
  to be stopped. Each service's span durations are now terms.
- A service and a tag that are both common, and never on one span, still make Jaeger's search open trace after trace,
  until its 5 s are up. Terms for each pair would double the index.

## Held traces and late spans

A held trace's newest snapshot is an ordinary row, which the next snapshot or the released trace deletes in the transaction
that adds it. A table of snapshots beside the traces was the alternative. It would have needed a second path for search,
groups, counts and paging, each of which could count a trace twice. Only the calls between services are not counted for a
snapshot, because they cannot be taken out again.

Late spans could have had search terms of their own. But then a search that combines a late span's service with a tag of
the trace finds nothing. So the trace is loaded again, and its terms are replaced. That stops at the limit for one trace, so
that a leaked trace ID does not cost a full decoding in every window.

As a check, `etg query` followed a minute of `etg generate --format otlp-proto --live --rate 20000 --reach-time 2s
--failing 0.3 --overrunning 0.3`, with `--hold 8s`. About 600 traces were held at any time. In four samples the index was at
most 0.2 s behind, its peak memory was 86 MB, and it ended with 17,425 traces, as many as `etg cat` printed.
