# A benchmark for the target

**The problem.** The target is 12M spans/s in three zones on a bucket, with each failing trace at the backend and on the page within 10 s, for $1,000 a month for each million spans/s. The `real-*`
benchmarks passed at 2M, and showed none of what stands in the way. They ran on a folder or at a constant delay, sent only SDKs' small requests, never timed out, read only `etg cat`, and counted only CPU time.
[The lab's README](../lab/README.md#three-zones-on-a-bucket) describes the `target-*` scenarios that were added.

## The baseline

This is 8895fbfb, built with the `dev` profile, with seed 1 and one run each. **The machine was very busy**: its 32 cores had a load of 65 to 150, and threads waited for a core for 38 to 84% of the time. The first three runs
had priority over that work, and were shortened. Their senders kept within 0.02 s of their schedule, and the bucket within 2.3 ms on average. Trust the counts and the dollars more than the waits.

| Scenario | Store: median, longest | Longest at the backend | On the page | Floors | $ a month: CPU, memory, requests, zones | For each million |
|---|---|---|---|---|---|---|
| `target-sale`, 2M spans/s for 30 s | 17.2, 36.4 s | 38.8 s | 39.3 s | 6.6 | 209, 16, 3,104, 1,455 | 2,504 |
| `target-burst`, 2M for 24 s | 31.3, 43.9 s | 22% had come when it ended | 33% had | 9.5 | 283, 21, 3,562, 6,049 | 5,274 |
| `target-many-nodes` with 128 receivers, for 20 s | 9.2, 12.9 s | 13.9 s | 12.9 s | | 170, 32, 28,141, 616 | |
| `target-small` | 7.8, 8.4 s | 8.5 s | 8.6 s | | 6, 1, 999, 13 | |
| `target-idle` | 7.7, 8.1 s | 8.2 s | 8.3 s | | 2, 1, 219, 0 | |

Every answer in the store was right, no trace was marked, no request failed, and the largest node had 409 MB. The burst was ended 45 s after its last request. Both runs at 2M fell behind, so their
floors and dollars, which are those of the second half, are too low: over the whole run they took 8.4 and 14.8 floors.

A receiver took 0.31 s on average to make a request durable. **A Collector with its default of ten requests in flight then delivers at most 260,000 spans/s**, and the largest ones here send nearly 200,000. They have
little room to catch up after a stall: the slowest request was accepted 6.2 s after it was due, although no append took over 2.05 s.

## Choices

| Question | Chosen | Against |
|---|---|---|
| The bucket | One in memory, within the lab. With the senders and the judge it took 1.1 cores at 2M spans/s | versitygw behind a proxy, which needs a thread for each request and a disk. It stays for `--local-bucket`, as it is a real server |
| Where a wait begins | When the request with the last span was due to leave its sender | At the acknowledgement, as the guarantees count. A slow answer would then shorten the wait |
| Bytes between nodes | The kernel's counters of each connection. They gave 22 bytes a span in the sale | A relay for each link, which costs CPU time and misses addresses that nodes tell each other. Or the nodes' own metrics, which older builds lack |
| The page | Ten traces a second, by their span IDs | All of them. Even the sample takes the page an estimated quarter of a core, which is in its bill |
| Ramps, floods, jobs, large spans | Further generators with seeds of their own, laid over the first | A rate that varies within one generator, whose every time follows from a constant rate |
| Several machines | Each sends whole traces and keeps a record, and the records add up. Each delays its own requests to the bucket, and passes them to a shard | Every sender drawing all traces and sending its instances' spans, which makes each one's work grow with the whole rate |

Only the first of each pair was built. One judge serves `real-*` and `target-*`, at all three places. The lab's other judges were left: `promises` is meant to share nothing, `fleet` and the file scenarios also judge lines, and
`versus` must tell a lost span from a repeated one in the same trace, which a digest cannot. `etg generate` keeps its own sender, as none of the lab is linked into `etg`.

## What failed

- **The first run at 2M proved nothing.** It was thought to have priority, but `nice` counts only within one of Linux's autogroups, and it got about 3 cores. The generator fell 99 s behind. Sending now begins only once
  the requests are ready, and the output says how long threads waited for cores, and how late the bucket was.
- With 128 receivers that started at once, the lab ran out of its 20,000 open files. The bucket now takes at most half of those, and closes connections after their answer when it is near that.
- Nine small runs side by side on the same starved machine had waits of up to 114 s, and Collectors that timed out. All their answers were right.

## What it does not show

A lost zone is paused processes, so their kernel still acknowledges packets, and the zone's senders live on. There is no delay between zones, no TLS, no zstd or JSON, no Kafka, no stop with notice, and no node comes back.
The page is not searched by attributes. The stalls and the 503s are assumptions, and do not grow with the load. Amazon S3 itself has not been tried.
