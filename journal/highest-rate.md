# The highest rate at which the target holds

## The questions

One machine carries 2M spans/s, and [12M waited for over a minute](where-the-time-goes.md). Nothing was known of the rates between them, which need more machines.

1. Up to which rate do the sale, the ramp and the incident stay within 10 s, and what gives first above it?
2. What does the loss of a zone cost at that rate?
3. Receivers now have several writes in flight. Does all that they have acknowledged still survive a real loss of power? Two small machines answer that.

**No run on these machines kept the 10 s, at any rate from 2M up.** The highest rate that has is 2M, [on one quiet machine](figures-of-version-15.md) and without a fault. Ten minutes of the incident were not run here, as one minute already missed.

## The runs

They used shared virtual machines of eight cores, whose traffic goes through tunnels. In each run, one to four of the nodes' machines lost 15 to 48% of their time to their hosts. So they show what gives first, and are no figures for dedicated machines.
Each row is one run of 40 to 105 s. Runs 1 to 3 are of ce759fd7, and the others have the changes below in part.

| | Scenario | Machines for nodes; shards | Backend: median, p99, longest | Page: longest | Answer |
|---|---|---|---|---|---|
| 1 | Incident, 3M | 12; 8, beside 16 idle assemblers | 15, 24, 45 s | 42 s | Right |
| 2 | The same with `--min-shards 24` | 12; 24 | 8.4, 10.0, 14.5 s | 25 s | Right |
| 3 | Sale, 6M | 12; 24 | 36, 49, 52 s | 22 s | Right, and 75% marked |
| 4 | Lost zone, 2M | 9; 16 | Over 228 s | | Unfinished |
| 5 | The same with collectors of 6 GB | 9; 16 | Nothing came for 215 s | | Unfinished, which the benchmark calls wrong when output has stopped |
| 6 | Incident, 3M, with 12 assemblers and two pages | 12; 8, then 21 | 16, 44, 47 s | 69 s | Right at the backend, unfinished on the page |
| 7 | Ramp, 4M | 12; 8, then 14 | 13, 18, 18 s | 17 s | Right |
| 8 | Sale, 3M, with one exporter | 12; 8 | 11, 25, 26 s | 10.4 s | Right |

One further run was refused, as its traffic was generated too late. Calm traffic cost $1,148 and $1,165 a month for each million spans/s in runs 8 and 7.

## What gave first

1. **Too few shards.** A shard was taken to carry 250,000 spans/s in a burst, and their number rises only by half or more, so each could have 375,000. In run 1, sixteen assemblers were idle while eight fell behind. The earlier runs at 12M had the same fault.
2. **The page, above 2M in an incident.** One server fell behind at about 20,000 traces a second, on a machine that it shared with an exporter and its backend. Two took twice the CPU and were no quicker, on more starved machines.
3. **The slowest machine.** In run 3 one lost 47%, and two of the bucket's over 20%. The intake fell to half at times, requests timed out, and all traces waited for those senders.
4. **After a lost zone, the network.** Collectors read the log four to six times, as the senders' backlog makes errors late and [old blocks are read whole](bugs/181-whole-old-blocks-are-read.md). That filled the tunnels at 350 to 450 MB/s a machine, which slowed the receivers, which made more errors late.
   The guess was that more memory ends this. It did not: on full links, collectors were taken for cut off 803 times, and each time their stand-ins read the same blocks. The first form of [avoiding slow collectors](slow-collectors.md) added some of those reads.
5. **Not traced.** In run 8 the exporter stood still three times for 5 to 8 s, while the page went on. In run 7, a change to 14 shards led to 55 takeovers.

## How many shards

These are single runs of 60 s of the incident at 2M on one quiet machine, with the sale's price for each million spans/s.

| Design | Longest wait | Sale's price |
|---|---|---|
| 8 shards on 9 assemblers | 13.9 s, and rising | $1,186 |
| 14 shards on 18 assemblers, from the 29th second | 11.3 s, at the change | |
| 16 shards from the start | 9.6 s | $1,558 |
| **8 when calm, and twice as many as a burst begins** | [The figures](figures-of-version-15.md) | As the first |

A change costs less the sooner it comes: 2.9 s for each takeover when it came 19 s into the burst, and 0.5 to 2.1 s when it came within 8 s. Idle assemblers get their shards without a burst, since whoever runs them has chosen to pay.
Senders that catch up look like twice the load, so a burst gets its doubling only once, and any further shards must wait for a load that lasts.

## A loss of power

`etg up` on a folder lost power five times in 200 s, once within 7 s of its start, at 20,000 spans/s with TLS. An outside sender and checker compared every span.
All 41,025 failing traces were whole and once. 14,730 were marked, and the longest wait was 107 s. The control without `fsync` was [run earlier](twelve-million.md#power-and-partitions), and not again.
