# Decompressing once for shards that drift apart

**The problem.** A cluster that fell behind stayed behind. In a burst at 500,000 spans/s on a machine that was short of CPU, collectors fetched about ten times the log and took 14 floors, and traces waited 75 s.
At 12M spans/s on 49 machines, 108 shards had a calm backlog fetched about 15 times. In the incident there, collectors also made 3,727 pings of the bucket a second.

The causes below come from reading the code. The changes were measured only together.

| Cause | Change |
|---|---|
| A sample of one healthy trace left a batch of 5 MB open whole, and after a miss the next eight too. Those pushed out hundreds of trimmed records | A pull says that it is a sample, and its records are trimmed too. A trimmed record is passed over three times before it is dropped |
| Traces that a policy had triggered were never expected | The call for a row's hashes makes its trace expected |
| The planner sized a backlog's windows by a guess at a trimmed record's size | Collectors report what their open records take |
| Each of many shards prefetched its own pages, up to a quarter of the cache | From 12 shards on, the first pull from a block opens what all shards will want of it |
| A pull decompressed without a pause, so probes and new blocks waited for it | It yields after each megabyte |
| Each assembler had each slow collector ping the bucket | Those pings share one request. The pings that they are compared with do not, as an old success there would blame one collector for an outage of all |
| By calculation, a lookback's postings have 20 to 36 MB of indexes for a shard of 250,000 spans/s. What did not fit was fetched for each search | They go to a temporary file, with the lists of their pages. No run has had a full lookback at such a rate |

A collector of a log now gives 28% of its caches to indexes, 32% to fetched bytes and 40% to open records, where it gave 20, 25 and 55%.

## Measured

Alternating runs at 2M spans/s on 32 quiet cores and the long-tailed bucket. The new build had [keys and prefetching](keys-and-prefetching.md), quicker acknowledgements, and all of the above but the opening for all shards.
It did not have the pipeline for writing parts. A plus means that traces were still missing 15 s after the traffic, when the run ended.

| | 1089c6f6 | New |
|---|---|---|
| Burst: longest wait | 36+, 27+, 33+ s | 10.9, 12.0, 10.7 s |
| Sale: longest wait | 14.0 s | 10.3 s |
| Timeouts: longest wait | 39+ s | 35 s |
| Late errors: longest wait | 57 s | 47+ s |
| Sale: dollars a month between zones | 1,642 | 339 |
| Sale: dollars a month for each million spans/s | 1,897 | 1,437 |
| Sale: collectors' steady CPU for a span | 898 ns | 1,515 ns |
| Sale: times the log was fetched | 1.5 | 2.1 |

The benchmark called the old build's run with late errors wrong. It had no late span, and the reason was not kept. The short patience may be to blame.

A calm backlog of 7.5M spans for 32 shards and three collectors ran once with all of these changes and once with none, in the dev profile on a busy machine. The builds also differed in the assemblers. Both answers were right.

| | Without | With |
|---|---|---|
| Pace, in times the traffic's 150,000 spans/s | 0.64 | 4.66 |
| Collectors' CPU for a span | 11,341 ns | 1,876 ns |

**The sale got dearer for collectors.** A likely cause is that each sample now decompresses its batches for itself. A run of 30 s lies wholly in the first burst of samples, so a longer one should be measured.
Samples would be free if their traces were expected, and pulled when their blocks are owned. That delays learning by a reach, and was not built.

## Not built

- **Fewer calls than shards times collectors.** For 48 shards and 72 collectors, that is at most 13,000 to 26,000 calls a second, or an estimated 1 to 3 cores. It grows with the square of the rate. One call for all shards of an assembler would tie those to one pace.
- **A second thread in a collector.** A burst costs a collector about 2 µs a span, and late errors have each record decompressed three or four times. At 167,000 spans/s for each collector, that fills a thread.
- **Decompressing part of a batch.** With 1 trace in 200 failing, nearly every batch of 8,192 spans is wanted, at places all over it. So the sale in full batches costs two inflations, and took 5.8 floors against an aim of 2.8.
