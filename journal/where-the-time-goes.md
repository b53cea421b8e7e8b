# Where the time goes at 12M spans a second

## The question

One machine carries 2M spans/s. [The last runs at 12M](twelve-million.md) waited 73 s when calm, and several of their causes have been changed since. Only many machines can say which stage takes the time now,
whether the machines compute or wait, and how long each window waits for its last shard.

**The target is missed by far, and the machines are idle.** They computed for 9 to 16% of the time. Everything waits for the slowest of them, first at the intake and then in each window.

## Method

Each column is one run of `etg-lab bench` with 40 s of traffic, on shared virtual machines of eight cores whose traffic goes through tunnels. The bucket, the senders and the readers had 35 to 41 further machines.
Their hosts took up to half of a machine's time, and which machines that hit changed from run to run. So these runs show what slow machines do, and are no figures for dedicated ones.

- **1 and 2** are of d76c8ae6, with 36 receivers, 72 collectors and 36 assemblers of 512 MB. In 2 all senders are SDKs, and the exporters did not start because of a wrong flag.
- **3 to 5** also have the fix of [false queues](waits-without-a-fault.md) and most of the later work on assemblers and the page. They have nodes of 1 to 1.5 GB and `--round-robin`: 18, 24 and 24 in run 3, and then 24, 48 and 24.
  In 4 and 5, senders have four times their default number of requests in flight. One further run did not start, as a receiver found no store in time.

**The limit** of the wait is the reach of 6 s, six round trips to the bucket at their medians and one to the backend: 6.2 s. That of the CPU is 1.1 floors when calm and 1.9 in the incident. A floor is one inflation and one walk of every request, here 0.6 µs a span, and the rest is for the output.

## The table

| | 1. Sale, 12M | 2. Incident, 12M | 3. Sale, 12M | 4. Sale, 12M | 5. Incident, 6M |
|---|---|---|---|---|---|
| Cores for nodes | 288 | 288 | 192 | 192 | 192 |
| Answer | Right | Unfinished | Right | Right | Unfinished |
| **Wait at the backend**, s: median, p99, longest. The limit is 6.2 | 60, 80, 82 | | 78, 94, 97 | 51, 71, 73 | Over 78, 92, 95 |
| Wait on the page | 46, 55, 55 | Over 20, 85, 89 | 53, 68, 68 | 24, 39, 40 | Over 49, 76, 79 |
| CPU in floors, and its limit | 4.9, 1.1 | 8.2, 1.9 | 4.5, 1.1 | 6.0, 1.1 | 10.1, 1.9 |
| **Phases**, in seconds | | | | | |
| A request is acknowledged: median and p99 are under | 0.5, 4 | 0.5, 4 | 1, 8 | 1, 4 | 0.5, 4 |
| Its mean at the median receiver, at 90% and at the last | 0.57, 0.94, 1.5 | 0.33, 0.49, 1.2 | 0.64, 1.1, 1.7 | 0.54, 1.4, 2.8 | 0.30, 0.40, 2.1 |
| The slowest request, with its time in the sender's queue | 36 | 21 | 45 | 41 | 28 |
| From the reach to the plan, mean | 48 | 32 | 31 | 29 | 16 |
| Indexing a cut: half of the collectors, 90%, the last | 0.13, 0.16, 0.19 | 0.10, 0.12, 0.13 | 0.13, 0.15, 0.16 | 0.13, 0.14, 0.15 | 0.10, 0.13, 0.18 |
| Storing the plan | 0.14 | 0.21 | 0.12 | 0.10 | 0.13 |
| Assembling a window: half of the shards, 90%, the last | 1.1, 1.3, 1.6 | 2.5, 3.0, 3.9 | 3.9, 4.7, 5.5 | 2.7, 3.4, 4.5 | 3.2, 7.7, 11.2 |
| A shard's step, and of that: keys and pulls, deciding | 0.50: 0.40, 0.05 | 1.2: 0.54, 0.49 | 1.3: 0.95, 0.28 | 0.77: 0.59, 0.12 | 2.2: 1.0, 0.97 |
| **The nodes' cores**, in % of the time until the last request was accepted | | | | | |
| Computing in `etg` | 9 | 16 | 9 | 14 | 12 |
| Sending: tunnels, the kernel's threads and the lab's relay to the bucket | 8 | 12 | 9 | 11 | 7 |
| Waiting for a disk | 0 | 0 | 0 | 0 | 0 |
| Taken by the host | 6 | 8 | 14 | 16 | 12 |
| Idle | 76 | 64 | 68 | 59 | 68 |
| Machines that lost 15% or more to their host, and the worst | 5, 28% | 5, 38% | 7, 51% | 12, 50% | 10, 53% |

The phases are means over all windows, and a window's time includes its wait behind earlier ones. The cores' shares are for the whole time, and not only until 90% had finished. What idle cores wait for follows from the phases: for senders, and for pulls.

On one quiet machine at 2M spans/s, the same code has no such tail. The sale's longest wait at the backend is 8.7 to 9.1 s, and the incident's 10.0 s in one run.

## Why the last were last

**A slower machine, and not more work.** In runs 4 and 5, the receiver with the slowest acknowledgements was on the machine that lost half of its time. In run 5 so was the slowest assembler in each phase above. In runs 1 and 2, that receiver's machine lost 28% and 30%.
A fixed piece of work took 4.3 to 8.8 ms on the nodes' machines at its best, so processors differ by a factor of two besides.

1. **Senders behind a slow receiver fall behind, and all traces wait for them.** That is the 16 to 48 s before the plan. A Collector with 200,000 spans/s needs acknowledgements within 0.41 s, so in runs 1 and 3 even the median receiver throttled it.
   A machine of the bucket that had lost over 40% probably added to that. More requests in flight only made 1,510 of them time out, which then marked nearly all traces.
2. **A slow collector is taken back again and again.** In run 5, the two on the slow machine were given up seven times within 20 s, and were back after 1 to 8 s. Pulls took over 4 s at p99 even in the sale.
3. **A slow assembler's shards move back and forth.** Run 4 had 137 takeovers and run 5 had 82, for 24 assemblers. The slow one still took 12 s for a step, against 1.8 s at the median.
4. **The wave of traces that have waited is dear.** In run 2, assemblers took 5.1 µs a span over the whole run against 1.8 during the traffic, and saved 18 GB of rows beside 11 GB of pages. Run 5 no longer saves those rows, and wrote 0.7 GB.

## What stands in the way

The design tolerates a dead machine better than a slow one. A dead one costs 35 s once, and a slow one delays all traces for as long as it is slow. With 24 shared machines there always is one.
Less CPU for a span will not change that. Each role needs to keep a slow machine out for long, and [for receivers](slow-receiver.md) that takes the load balancer.
