# Where the time goes at 2M spans a second, in version 16

## Before the work on speed

These are single runs of 610bcb1e on one virtual machine of 32 cores, with nodes of 512 MB and the seed 5101. Counters were added for the purpose. Compilers used the idle time, so the waits are a little too long.

| `target-` | `incident` | `zone-lost` | `slow-bucket` |
|---|---|---|---|
| Seconds of traffic | 45 | 75 | 100 |
| **Wait at the backend**, s: median, p99, longest | 8.1, 9.1, **9.8** | 50, 61, **70** | 73, 97, **100** |
| **The limit** | 6.2 | 27 | 42 |
| Acknowledgement of a large request: median, p99 | 0.27, 0.58 | 0.30, 0.64 | 0.29, 4.8 |
| Indexing: half of the collectors, 90%, the last | 0.04, 0.07, 0.07 | 0.07, 0.08, 0.09 | 0.25, 0.29, 0.29 |
| From the reach to the plan, mean | 1.4 | 36 | 50 |
| Assembling: half of the shards, 90%, the last | 0.31, 0.42, 0.46 | 2.4, 3.9, 4.1 | 0.72, 1.0, 1.0 |
| % of the cores: `etg`, lab and bucket, disk, not needed | 28, 15, 0, 56 | 32, 15, 0, 53 | 14, 16, 0, 70 |
| A step in ms: waiting for collectors, deciding, the rest | 106, 87, 35 | 1,099, 210, 28 | 134, 4, 20 |
| % of the time in which the collectors' memory blocks the planner | 0 | 93 | 0 |
| Times that spans are inflated again; the log is fetched | 2.2; 4.7 | 1.7; 3.6 | 0.5; 0.6 |
| Why the last were last | Looks at healthy traces | Senders, and then a backlog that grows | The settled time stands still after the senders have caught up |

**The limit** is the reach of 6 s and six round trips to the bucket. After a lost zone, the slowest request's 21 s come on top. On the slow bucket, a Collector with 200,000 spans/s and 81,920 in flight
moves 80,000 a second at best, so it is 36 s behind after the minute. The waits of a fault are those of the minute after it began.

The machine mostly waits, so the work is on how the nodes coordinate. [On many machines](beyond-one-machine.md), other things give first.

## After it

These are release builds on a quiet machine. The incident, the timeouts and the slow machine are of 8427e397 with the seed 7201, and the others of 7ddaaf4f with the seeds 7401 to 7403. Each is one run.

| `target-` | `sale` | `incident` | `timeouts` | `slow-machine` | `late-errors` | `zone-lost` |
|---|---|---|---|---|---|---|
| Seconds of traffic | 20 | 36 | 45 | 40 | 60 | 75 |
| **Wait at the backend**, s: median, p99, longest | 7.7, 8.7, **9.2** | 8.0, 9.0, **9.7** | 8.6, 9.8, **10.5** | 8.0, 8.9, **11.3** | 8.3, 9.5, **63** | 25, 38, **45** |
| The aim, and the limit | 10, 6.2 | 10, 6.2 | 10, 6.2 | 11, 6.2 | 12, 6.2 | 35, 27 |
| The longest on the page | | 9.2 | 19.0 | | | |
| From the reach to the plan, mean | 1.5 | 1.4 | 1.4 | 1.4 | 1.3 | 18 |
| Assembling: half of the shards, 90%, the last | 0.12, 0.23, 0.23 | 0.25, 0.34, 0.40 | 0.50, 0.62, 0.67 | 0.27, 0.38, 0.43 | 0.48, 0.57, 0.60 | 1.4, 1.7, 1.7 |
| A step in ms, and of that deciding | 49, 2 | 141, 65 | 217, 129 | 146, 61 | 218, 55 | 295, 167 |
| % of the cores: `etg`, lab and bucket, idle | 10, 13, 77 | 35, 17, 48 | 54, 20, 26 | 30, 16, 53 | 38, 16, 46 | 45, 20, 36 |
| Times that spans are inflated again; the log is fetched | 0.9; 1.1 | 1.2; 1.2 | 1.2; 1.2 | 1.2; 1.2 | 3.2; 3.2 | 1.5; 1.7 |
| Why the last were last | | | Deciding | A request that failed | 513 traces are [held for a minute](bugs/sd7-short-server-span-leaves-a-timeout-open.md) | 33 s for senders, and then deciding on the wave |

Outside the minute after the zone's loss, the longest wait was 14.8 s. With a killed assembler, collector or leader it was 9.3, 11.1 and 11.1 s (7ddaaf4f, 36 s, seeds 7404 to 7406), and the p99 8.7 to 8.8 s. Why a few traces took 11 s is not traced.
The slow bucket took [94 s](waiting-for-queues.md). Ten minutes of the incident ran [only at 125,000 spans/s](pulls-by-purpose.md). The changes were measured together, and their own entries have what is known of each alone.

### Beside version 15

These are the longest waits at the backend, in seconds, in runs that alternate on a machine that did nothing else. A star marks a run in which the host took 1,200 to 3,700 s of the processors' time, against under 90 in the others. A plus marks one that was unfinished.

| `target-` | fcd142e4 | 610bcb1e | fcd142e4 | 8427e397 |
|---|---|---|---|---|
| `sale` | 11.3, 9.2, 8.9 | 8.9, 8.6, 8.6 | | |
| `incident` | 12.3, 9.8, 9.8 | 10.5, 9.6, 9.7 | 111\*, 9.8, 10.6 | 95\*, 9.7, 16.4\* |
| `timeouts` | 10.8 | 11.3 | 133+\*, 12.9, 12.0 | 24.6\*, 10.5, 52+\* |
| `slow-machine` | 47.6 | 43.5 | No result\*, 41.4, 45+ | 12.5\*, 11.3, 23.7\* |
| `late-errors` | 46+ | 49+ | | |

So the sale of 610bcb1e no longer has the wait of 27 s that [c82b3535 had](check-of-version-16.md). The first starred incident of both builds [failed its check](bugs/zl2-wrong-answer-on-a-starved-machine.md).

The sale of 8c797a11 waited 9.1, 8.8 and 8.9 s, where fcd142e4 waited 8.9, 8.9 and 8.5 s in turn with it. It cost $1,186, $1,233 and $1,208 for each million spans/s, against $1,162, $1,151 and $1,211.
On that machine, which needed more CPU time for each span, the lost zone of 8c797a11 took **65 and 53 s**, and 35 and 20 s outside that minute.

## What stands in the way

- **Deciding** takes over half of a step with timeouts and in a wave, on a shard's one thread ([the profile](releasing-a-wave.md)).
- **The wait for senders** is 33 of the lost zone's 45 s, and [a queue counts twice](bugs/sq4-trace-waits-for-a-queue-twice.md) on the slow bucket.
- **The page** falls behind with timeouts, as it did in version 15. That is not traced.
- **There is little slack.** With timeouts a quarter of the machine is idle, so a host that takes as much makes the waits grow.
