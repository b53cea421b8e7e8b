# 12M spans a second on many machines

## The questions

One machine of 32 cores carries 2M spans/s together with its senders and its bucket, and no more. It cannot answer these:

1. At 12M spans/s in three zones on the long-tailed bucket, with 15% of traces failing, is each at the backend and on the page within 10 s? If not, what gives first?
2. Does that hold for ten minutes, so with a full lookback, and when a zone is lost?
3. What does calm traffic cost at that rate?
4. Does a folder store keep all that it has acknowledged through a real loss of power, and does a real partition between zones cut a trace short? A few small machines are enough for that.

**The answer to the first two is no.** Calm traffic at 12M cost $1,168 a month for each million spans/s. The fourth held.

## The machines

They were shared virtual machines whose traffic goes through tunnels, at about 240 MB/s each and a core for every 100 MB/s. Their hosts took 3% to 89% on top of the CPU time that they used. Threads waited for a core
16% to 46% of the time. So these runs show what gives first, and are no figures for dedicated machines. The zones had no delay between them. Each row is one run, with nodes of 512 MB and pages of 2 GB.

## The runs

R, C and A count receivers, collectors and assemblers. "Unfinished" means that the run was ended while traces were missing, so it does not show that they would have come.

| | Scenario and rate | R, C, A on cores | Build | Wait at the backend: median, longest | Slowest request | Answer |
|---|---|---|---|---|---|---|
| 1 | Incident, 12M | 54, 72, 54 on 192 | 59cf37a2 | 161, 191 s | 79 s | Unfinished |
| 2 | Sale, 12M | The same | The same | Over 4 minutes | | Unfinished |
| 3 | Sale, 12M | 48, 96, 48 on 192 | With the fix of bug 940 | 50, 73 s | 29 s | Right |
| 4 | Incident, 12M, with 15% of spans through Collectors in place of 80% | The same | The same | 48, 77 s | 25 s | Right at the backend, unfinished on the page |
| 5 | Incident, 12M | The same | And a window of 4 MiB | 60, 105 s | 21 s | Unfinished |
| 6 | As 4 | The same | The same | 50, 79 s | 19 s | Unfinished |
| 7 | Incident, 6M, on the better half of the machines | 24, 48, 24 on 96 | The same | 21, 47 s | 8 s | Right |
| 8 | The same with 48 shards, and 30% through Collectors | 24, 48, 48 on 96 | The same | 21, 38 s | 5 s | Right |
| 9 | Incident for ten minutes, 2M, on the worse machines | 9, 12, 9 on 48 | The same | 68, 480 s | 104 s | Half were missing. See below |
| 10 | The same at 3M, and a zone is lost | 24, 48, 24 on 96 | The same | | | None. See below |

## What gave, in this order

1. **A late cluster stayed late.** Four minutes after run 2's traffic, collectors still fetched 3.1 GB/s from a log of 48 GB. The shards had drifted apart, and each had blocks read again. That is [bug 940](bugs/940-late-cluster-stays-late.md).
   Nine machines were also too few for the bucket, so later runs had 30, or about half of that.
2. **All traces wait for the slowest Collector.** It has ten requests in flight, so one that sends 180,000 spans/s needs acknowledgements within 0.45 s. They took 0.33 s on average, of which 0.21 s was gathering a batch.
   Behind a slow machine the Collector's queue grows, and time is rightly held back for it. In run 3, a window took only 0.5 s from its plan to its last part. All the rest came before the plan.
   - The guess was that HTTP/2's window of 64 kB was the whole cause. With 4 MiB, reading a request took 1 ms in place of 13 on average, and 64 ms in place of 512 at p99. But the waits did not fall.
   - With fewer and smaller Collectors, one still fell 19 s behind, while 1% of appends took over 2 s.
3. **The incident is too much for a shard at 250,000 spans/s.** Assemblers took 2.9 µs a span, which is 72% of a shard's one thread, and that also waits for pulls. Twice the shards did not help on the same 96 cores, which were then short.
   The cluster took 12 floors, against an aim of about 5. Once it is behind, only few windows are open, so each waits for the slowest shard: in runs 4 to 6 a backlog was worked off at about the traffic's own rate, or less.
4. **Ten minutes of the incident fall ever further behind, even at 2M.** In run 9 the waits grew by 0.25 s a second, and after three minutes by 0.8. Some steps took over 10 s, most of all to decide. The guess is that held spans had spilled to files.
   A Collector also fell 104 s behind. The benchmark calls this run wrong, since traces were missing at the backend and none had come in its last 10 s. The page was still getting traces. That the rest would have come was not shown.
5. **A takeover in the incident takes too long.** In run 10, one of 83,324 pending traces took 73 s. The log grew until the bucket's machines were out of memory, about ten minutes later.

## Power and partitions

The build was 6797a731 with readers that fetch outlines. An outside sender and checker sent 20,000 spans/s with TLS for 240 s, and compared every span of 49,156 failing traces. Nothing was declared about the senders.

| Faults | Result |
|---|---|
| `etg up` on a folder loses power five times, once within 7 s of its start | No trace is lost, doubled or partial. 12,959 whole ones are marked. The longest wait is 102 s |
| A control in which `fsync` does nothing loses power once | A plan is damaged, and `etg up` refuses to start |
| One of three zones is cut off from the others, from everything, from all but the senders, and one way, for 20 to 35 s each | No trace is lost, doubled or partial. 29,267 whole ones are marked. The longest wait is 148 s |

## Where the design ends, on paper

Receivers and the leader were not the limit: a cut took under 0.1 s on average, and a plan was stored in 0.2 s. A plan has 4 MB of error IDs at 12M, and each shard calls each collector. Both would matter at a few times that rate.
Before that, one watermark for all senders means that the chance of some Collector being behind grows with their number.
