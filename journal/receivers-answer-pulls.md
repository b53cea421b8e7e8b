# Receivers that answer pulls, and few large nodes

## The problem

A healthy span is inflated twice: by the receiver, and a reach later by a collector that has read it back from the bucket. In a profile of `target-sale` at 400,000 spans/s, that took 475 of a collector's 1,046 ns a span.
The roofline is 1.1 floors with one inflation and 1.9 with two, and the cluster takes 4.1 to 4.6. A million spans a second cost $1,190 a month, against an aim of 800.

**Plain collectors and many small receivers stay the default, because their waits are the shortest.** Receivers that answer pulls are kept as a [patch](receivers-answer-pulls.patch), for 26b67912. They miss the aims of 2.8 floors and $800 too.

## What was built

A receiver runs the ordinary `Collector` on threads of its own, at a lower priority and in a share of its memory. Its source looks first at the segments that this process has written in the last reach and 3 s.
As far as the memory allows, gzip is inflated straight into a buffer that stays with the segment, and is pulled from without a copy. What does not fit is never taken in, as pushing out the oldest would drop each request just before its pull.
Such a receiver is listed among the collectors, and its probes name its slot. It is asked first for that slot, and last for everything else. So any failure falls back to plain collectors by the usual hedging.

The patch has no tests, no part in the simulator, no chart and no announcement for joining. It keeps only gzip inflated, and only without redaction. Its port is in plain text unless `--tls` is given, at any address.

## Measured

These are runs of 30 s at 2M spans/s on 32 quiet cores, with all three readers and the changes below. Each has nine assemblers. All answers were right, but for the run that did not finish.

| Shape | Receivers | Collectors |
|---|---|---|
| Small | 9 of 512 MB | 12 of 512 MB |
| Large | 3 of 1.5 GB | 3 of 2 GB |
| Large, with own pulls | 3 of 7 GB, of which 5.5 are for pulls | 3 of 2 GB, idle |
| Small, with own pulls | 9 of 512 MB, of which 380 are for pulls | 12 of 512 MB, idle |

| `target-sale` | Small | Large | Large, with own pulls | Small, with own pulls |
|---|---|---|---|---|
| Longest wait at the backend, s | **9.1, 8.7, 8.7** | 10.0, 9.4 | 16.9, 9.5, 9.1 | Over 50, unfinished |
| Floors of the cluster | 4.55, 4.26, 4.08 | 3.95, 3.78 | 4.23, **3.35, 3.27** | 4.20 |
| Of that, receivers and collectors | 3.67, 3.46, 3.34 | 3.27, 3.15 | 3.46, 2.77, 2.73 | 3.77 |
| Dollars a month for a million spans/s | 1,191, 1,186, 1,190 | 1,046, 1,032 | 1,233, **968, 978** | |
| Writes of segments a second | 47, 49, 49 | 37, 37 | 49, 37, 38 | 48 |
| Reads of segments a second | 119, 125, 127 | 97, 84 | Under 5 | 354 |
| Dollars between zones | 317, 319, 321 | 290, 288 | 296, 276, 272 | |
| Mean time to acknowledge, s | 0.27, 0.25, 0.26 | 0.35, 0.35 | 0.46, 0.37, 0.36 | 0.26 |
| Mean time to index; to pull, ms | 58; 33 | 48; 90 | 10; 21 | 108; 1,373 |
| Peak of a receiver, MB | 86 | 171 | 5,668 | 473 |

In the first run with own pulls, the machine's cores waited 50 s in all for its host, against 1 to 21 s in the others. The incident was run once each.

| `target-incident` | Small | Large | Large, with own pulls |
|---|---|---|---|
| Longest wait at the backend, s | **10.0** | 12.3 | 11.0 |
| Floors of receivers and collectors | 4.62 | 4.30 | 3.85 |
| Floors of assemblers | 4.29 | 3.32 | 4.09 |
| Dollars a month for a million spans/s | 3,303 | 2,702 | 2,823 |

**A receiver's death cost no more with own pulls**, as the wait for senders hides the reading. In one pair of runs of the incident at 100,000 spans/s on a busy machine, one of six receivers was killed. The longest wait was then 37.1 s with plain collectors and 37.3 s with own pulls, and both answers were right.
An earlier pair at twice that rate had too little CPU: the senders fell over 70 s behind, and neither had any output 45 s after the traffic.

- **At 512 MB it cannot work.** A receiver's 222,000 spans/s take 200 MB for 9 s as gzip, and 1.3 GB inflated. The prototype gave the memory to inflated requests first, so segments found no room, and were read back by a collector with a tiny cache.
  Keeping only gzip would save the reads, which are 5% of the bill, and no inflation. That was not built.
- **With ample memory it saves half a floor and 6% of the bill**, and a few tenths of a second. But it takes 8 GB for each million spans/s.
- **Collectors cannot shrink.** Whenever windows are over 3 s behind, the inflated requests are gone. So a backlog needs as many as before.
- **A receiver needs the nodes' certificate**, which [it was denied on purpose](calls-for-news.md#how-a-call-travels).

It is worth finishing if CPU or the bill come to matter more than half a second. Six or nine receivers of 3 GB might have both the short acknowledgements and the single inflation, and were not tried.

## Fewer reads and pings

The requests of one collector, listed with `strace`, showed the first two faults.

| Fault | Fix |
|---|---|
| A segment of over 50,000 spans makes several blocks. Each dropped the cached segment and fetched all its indexes again, while the next plan waited | A copy is kept if the block's cursor names its writer |
| [Large pages](writes-in-flight.md#the-bill) began at a cache of 100.66 MB, and the default budget gives 100.05 MB. So they were never used | They begin at 90 MB |
| Every assembler made three requests of its own before each comparison of collectors, twice a second. At 12M spans/s, pings cost $370 a month | Those pings are shared, go to the same three collectors, and take as long as the request that answers them |

At 2M spans/s, collectors now read 2.6 times for each segment, and ping 34 times a second. Before, they read 3.9 times at 500,000 spans/s, and three assemblers had them ping 22 times a second. The bill was $1,234 and $1,245 for each million [in earlier runs](collectors-cpu.md#on-the-merged-code).
The changes were not measured apart, nor alternately with the old code. Only their tests count the requests of each.

## Wrong guesses

- **That three receivers would cut the writes from $779 to $335**, as [a model](writes-in-flight.md#several-writes-in-flight) said. Segments fell from $630 to $485. Three receivers write twelve times a second each, where their interval allows four.
  Their writes are larger, so acknowledgements take 0.1 s longer, and the longest wait is 0.7 s longer or more.
- That pulls could run at a niceness of 10. On a machine with other work they starved, and traces waited 113 s. The patch has 3.
- That shorter keys could cut the bytes between zones, of which about three quarters are keys. A shard takes a key for the trace's identity, so that would change its decisions.

## What stands in the way

Of the small shape's $2,390, segments cost $630, their checks and the reports $150, the assemblers' parts, pages and tables $790, bytes between zones $320, collectors' requests $175, and readers $155.
$800 for each million needs a third less. The log has no such sum left that does not add to the wait. A part's records are an object of their own, since they outlive it, and calm tables are saved every 4 s for quick takeovers. Together those are about $300.

With three nodes of each role, requests cost $44 when idle and $273 at 10,000 spans/s, against aims of 30 and 195. No item of the first is over $12, and most are heartbeats on which a promise rests. Of the second, segments and their checks are $89. Neither was changed.

CPU has no large item besides inflating. These are nanoseconds a span in the sale, on a busy machine.

| | All | Inflating | Walking | Hashes and checksums | Kernel | Allocator and copies |
|---|---|---|---|---|---|---|
| Receivers | 1,321 | 497 | 206 | 198 | 125 | 76 |
| Collectors | 1,046 | 475 | 48 | 12 | 110 | 80 |

A receiver's hashes include 88 for signing, which a bucket with TLS does without. In the incident a collector takes 1,845, of which inflating is 650 and compressing replies 255. That costs $4 a month at 500,000 spans/s, and the bytes that it leaves cost $432, so it should not be made cheaper.
