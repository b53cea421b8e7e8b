# A log that carries its index

The [table of traces](table-of-traces.md) indexes each block once and pulls from it a reach later. This entry is about what the log of
requests and the receiver do for that. Timings are single runs on a busy machine of 32 cores, so trust only large differences.

## Where the index is

The receiver makes a request's index in the walk that validates it. Each index has a checksum and names the error rules under which it was
made. Under other rules the collector decompresses the request, and gets the same block. A receiver looks for new rules every 2 s.

The plan was to end a segment with its index. It follows the header instead, because a reader does not know a segment's size, and one
ranged read from the start then brings both. The size of that read is guessed from the slot's last segments. An index takes 16 bytes a
span, which adds a fifth to requests in gzip. Requests over 8 MiB and indexes over 1 MiB are left to the collector, for the sake of the
smallest budgets.

## One read of a whole segment, or ranges

| Option | Rounds of requests | Verdict |
|---|---|---|
| Fetch all at once, and keep it for a reach | 1 | The sale needs 1.4 GB for that, and a collector of 512 MB has 100 MB. A cache that is too small has no hits at all |
| The start first, and exactly the wanted requests later | 2 | 700 small reads a second in the sale with eight shards |
| **The start first, and pages of 1 MiB later** | 2 | Chosen. Shards share the pages. A segment comes whole only if the cache could hold 1,024 like it |

A pull prefetches for all its blocks at once, and a collector that stands in does the same for their indexes. Three things first made
shards wait in turn all the same: a lock that was held while fetching, memory that each reserved for a read that they shared, and a pull
that prefetched nothing because another had already asked for its first page.

| Step on a bucket | Requests one after another, before | Now |
|---|---|---|
| Acknowledging | 2 | 2 |
| The ends of the slots, and the reports | 2 for an idle slot, and 4 or more for a busy one | 1, or 2 if some slot is idle |
| Indexing a block | 1 or 2 for every 2 MiB | 1, or 2 if the guess was short |
| Pulling | 2 for each segment | 1, or 2 if the header has left the cache |

The end of a busy slot is now found by a listing. That costs $33 a month for each busy slot where the search cost about $9.

A segment used to take at most 1,024 requests. With 100 ms to the bucket, a receiver then took under 3,000 requests a second, which is less
than its share of the sale. It takes 8,192 now.

**Not reached.** Against a local S3 server with 100 ms added, 500,000 spans/s waited 10 s at the median and 13 s at most. At 2M spans/s the
senders' requests were answered 10 s late and more. That server took 300 to 600 ms for a segment of 22 MB, and connections to it were
dropped from a full backlog. A receiver still has one write in flight, and reads the floors before it starts the next.

## Trimming

The leader looks at its planner every 100 ms. It trims at once while the lookback is shortened or a receiver is full, and whenever the log has
grown by a 32nd of its limit. Otherwise it keeps the old intervals, as each round costs requests.

## Two decoders for gzip

libdeflate needs a request whole, both before and after, and the smallest collector has no room for two of 16 MiB. Decoders disagree on invalid
input, so the receiver must use the one that the collector will use. Both choose by the request's sizes: libdeflate up to 1 MiB stored and
4 MiB decompressed, and the streaming decoder beyond. The safe wrapper of libdeflate silently ignores a second member, so it is called directly.

## Requests that come uncompressed

`etg-lab bench real-bare --seconds 40`, in nanoseconds a span:

| Stored | Receiver | All nodes | The log |
|---|---|---|---|
| As they came | 1,518 | 2,711 | 1,391 MB |
| zstd 1 | 1,755 | 2,688 | 354 MB |
| **zstd -3** | 1,578 | 2,426 | 411 MB |

Compressing costs about what it saves in writing and reading, and the same log holds over three times the lookback. lz4 was not tried, as it
would add a format, and had been [no faster on parts](trade-offs.md).

## The receiver's time

In the sale a receiver gets 3,000 requests a second. A write every 25 ms, and a nap of 1 ms before the thread sleeps, took the share of waking
and switching threads from 14% to 7%. The time after a write grows with its number of requests, so a lone sender is still answered every 5 ms.
The receiver went from 2.5 to 2.8 floors down to 2.3 to 2.4, against an aim of 1.7. Of what is left, half is decompressing and walking, a
quarter is the kernel, and 7% each are the allocator and hashing.

## 15,000 connections

| An idle connection that has sent 100 kB | Resident memory |
|---|---|
| HTTP/1.1, kept by the library | 105 kB |
| HTTP/1.1, taken back from the library after each reply | 2 kB |
| HTTP/2 | 41 kB |
| HTTP/2, with DATA frames split to keep the read buffer small | 35 kB |

Splitting frames was dropped, as it still did not fit 15,000. So a receiver of 512 MB keeps 15,000 connections of which half are gRPC, in 369 MB,
but only about 10,000 that are all gRPC. TLS was not measured. [A later change](idle-connections.md) has removed this limit.

Charging each connection its worst case of 160 kB had allowed 891. Charging less would let hostile clients break the budget, and the libraries
do not tell what they hold. So those 891 remain assured, and further ones are kept only while the resident memory allows.

## Tests that were changed

- `senders_are_told_to_retry_while_the_log_is_full` filled the log with one repeated letter, which is now compressed to nothing. It sends random
  letters of the same sizes.
- `a_full_log_is_trimmed_and_takes_requests_again` needs a refusal, and a log that is merely too small for the lookback no longer refuses. Its
  assemblers are now paused for 30 s, so that the work is behind.
