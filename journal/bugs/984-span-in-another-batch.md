# 984. Span metrics count a span twice if it is sent again in another batch

**Status:** a stated limit. [A request that is sent again whole](984-fresh-seeds-with-policies.md) counts once.

**How it shows.** 100 spans are sent, and then again in two batches. They count as 200. The case is `connectors/batched_anew.py` in `lab/checks`.

**Cause.** Spans are added up when their request is indexed, and the leader knows copies only by the ID of their request.

No fix was built. These were considered on paper.

| Option | Why not |
|---|---|
| The leader remembers each span | At 8 bytes a span, an hour of 1M spans a second is 29 GB, with a lookup for every span |
| A Bloom filter of the spans | A false match would leave a span uncounted |
| An ID for each resource or scope of a request | A batch can be cut anywhere |
| The shards find the copies, by their postings | That could work within the lookback. But shards would need the hashes of all spans of every trace that is in two blocks, and the totals, which may never fall, would have to wait for all shards |

**A prototype of the first option.** The leader's set of requests alone was given an ID for each span, at 1M spans a second whose ends were spread over 5 s, with 16 MiB.
On a busy machine, each second of traffic took its one thread 2 s, so the counts would never catch up. A record's tally could not leave single spans out either.
