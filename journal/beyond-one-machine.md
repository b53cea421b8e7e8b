# What gives first beyond one machine, in version 16

## The questions

One machine of 32 cores carries 2M spans/s with its senders and its bucket. There, a file for opened records, cheaper looks and the exclusion of starved nodes end the growing waits. It cannot answer these:

1. With those changes, what gives first in the sale and the incident at 6M spans/s, when each shard calls 36 collectors over a real network? That takes about 200 cores.
2. With the finished changes, what is the highest rate up to 12M that keeps 10 s, and what does a lost zone cost? That takes up to twice as many.

## The first question

The build was 610bcb1e with prototypes of the file and of cheaper looks, searches and snapshots. The nodes had 9 or 12 shared virtual machines of eight cores, whose traffic goes through tunnels. Their hosts took 1 to 55% of their time.
So the runs show what gives first, and are no figures for dedicated machines. Each is one run.

| | Sale, 6M | Incident, 3M | Incident, 6M |
|---|---|---|---|
| Wait at the backend, s: median, p99, longest. The limit is 6.2 | 30, 45, 47 | 15, 20, 31 | Nothing was output in 210 s |
| The slowest sender was behind by | 12 s | 5 s | 98 s |
| Acknowledgement of a large request: median, p99 | 0.40, 2.2 | 0.31, 0.94 | 0.40, 3.3 |
| Indexing: half of the collectors, 90%, the last | 0.08, 0.10, 0.13 | 0.06, 0.10, 0.12 | 0.10, 0.15, 0.18 |
| From the reach to the plan, mean | 28 | 4.8 | 21 |
| Assembling: half of the shards, 90%, the last | 0.82, 1.2, 1.5 | 0.78, 1.3, 1.6 | 9.3, 14, 17 |
| A step in ms: keys, pulls, hashes, deciding | 382, 162, 57, 25 | 93, 177, 26, 170 | 339, 384, 53, 95, and later 40 s of pulls |
| % of the nodes' cores: `etg`, stolen, idle | 14 to 20, 1 to 55, 22 to 74 | 12 to 32, 4 to 26, 40 to 73 | 19 to 29, 3 to 49, 18 to 66 |

1. **The settled time stands still while any sender has a queue.** In the sale it did not move for 42 s, although no sender was more than 12 s behind.
2. **A slow machine's receivers keep their large Collectors.** One of 200,000 spans/s falls behind once an acknowledgement takes 0.41 s, and gathering a batch takes 0.2 s of that.
3. **Slow collectors flap.** They were taken for cut off 535 times in the large incident. Each time, stand-ins fetched the same blocks, until the links were full.
4. **A step waits for the slowest collector three times in a row**, on the shard's one thread.

The benchmark had a fault of its own: each machine's exporter named another port, so all but one exited. In the large incident a wrong flag kept them from starting, and `etg cat` got nothing either.

## The second question

The build was 7ddaaf4f, with a balancer that takes the receivers in turn. Each column is one run of 30 to 75 s on shared machines. Three earlier runs are left out, as a sender's machine fell 16 s behind.

**No run kept the 10 s.** The highest rate that has is still 2M, on one machine. But calm traffic is output at 12M, and an incident at 4M.

| | Sale, 6M | Sale, 12M | Incident, 4M | Incident, 12M | Lost zone, 3M |
|---|---|---|---|---|---|
| Machines of eight cores for nodes | 15 | 27 | 15 | 27 | 15 |
| Answer | Right | Right | Right | Unfinished: 25% came | Unfinished: 3% came |
| **Wait at the backend**, s: median, p99, longest. The limit is 6.2 | 9.3, 13.6, **14.4** | 13.5, 25.5, **27.1** | 9.0, 10.4, **11.2** | Over 98 | Over 145 |
| The slowest request, s | 2.4 | 3.9 | 1.0 | 4.7 | 26 |
| Indexing: half of the collectors, 90%, the last | 0.06, 0.08, 0.10 | 0.05, 0.06, 0.07 | 0.05, 0.07, 0.08 | 0.12, 0.14, 0.14 | 0.10, 0.14, 0.15 |
| From the reach to the plan, mean | 3.8 | 11.7 | 2.7 | 6.3 | 45 |
| Assembling: half of the shards, 90%, the last | 0.41, 0.54, 0.73 | 0.40, 0.55, 0.74 | 0.42, 0.57, 0.74 | 5.7, 7.7, 8.4 | 7.1, 14, 16 |
| A step in ms: keys, pulls, deciding | 143, 36, 5 | 124, 19, 8 | 59, 53, 45 | 303, 1,381, 335 | 118, 939, 438 |
| Times that the log is read | 1.13 | 1.09 | 1.18 | 4.6 | 8.2 |
| % of a machine's cores: `etg`, stolen, idle | 6 to 17, 0 to 26, 57 to 82 | 7 to 25, 0 to 52, 31 to 79 | 3 to 30, 1 to 17, 58 to 80 | 7 to 49, 0 to 40, 32 to 80 | Up to 22, 0 to 19, over 50 |
| Largest node of 512 MB | 365 | 388 | 431 | **535** | **544** |

The benchmark calls the last column wrong, as it does whenever traces are missing and none has come for 10 s. The runs do not show that the missing traces would have come. The web UI was not run.

## What stands in the way

1. **In calm traffic, the time before the plan.** A window takes 0.74 s at any rate. At 12M no request was over 3.9 s late, but the plan came 11.7 s after the reach on average. Receivers on slow machines are not excluded, and [a queue counts twice](bugs/sq4-trace-waits-for-a-queue-twice.md). That explains only part of it.
2. **In a backlog, old blocks.** [Searches and turns read the log again and again](bugs/zl1-backlog-on-many-machines.md), and pulls then take most of a step.
