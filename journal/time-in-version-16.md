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
