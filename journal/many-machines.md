# Many machines

Up to 42 virtual machines of 8 cores and 32 GB. Traffic between them went through software tunnels that use their cores
(counted in a machine's load, not in a node's CPU), with round trips from 2 ms. Their speeds differ, and their clocks agree
within tens of milliseconds. Nodes used mutual TLS, and the store was one versitygw. Each row is a single run. The final
figures are in [performance.md](earlier-performance.md#on-many-machines).

## Checking two billion spans

They are 535 GB, so they cannot come to one reference. The reader keeps a count and a sum of hashes for each trace. Each
stream's machine then sums what it holds of those traces, and names any other with an error. That finds a trace that is
missing, repeated, partial, changed or healthy. Order is checked by start time only, not among equal times.

A wait runs from when the last stream got the position of the trace's last span, until one `etg cat --follow` on another
machine has printed it. For Kafka it starts when the producer is handed the span, so it includes the brokers. The judge now
also prints the wait from when the last span entered its own stream, which is the one for a reach in time. It takes OTLP too
(`--format otlp-proto` in `TRAFFIC`, and the same `--input` for `fleet begin`), where a hash covers a span's resource and scope.

[`lab/scripts/fleet`](../lab/scripts/fleet) plays each machine's part. For 2M spans/s, on every machine:

```sh
export STORE=s3://b/run EXCHANGE=b/exchange STREAMS=/mnt/ram/s SCRATCH=/mnt/ram/x TLS=tls LENGTH=62   # and AWS_*
export TRAFFIC="--streams 16 --rate 2000000" ASSEMBLERS="a:{7600..7603}"
export COLLECTORS="s0:{7400..7431}=stream-{000..007}.log,s1:{7400..7431}=stream-{008..015}.log"
fleet meter s0 streams eth0 & fleet collectors 32 & fleet feed s0 0,1,2,3,4,5,6,7      # on s0, and likewise on s1
fleet meter a assemblers eth0 & fleet assemblers 4                                     # on a
fleet begin --stream-names 'stream-{000..015}.log'; fleet read s0 s1; fleet cost 124000000 s0 s1 a   # on the reader
```

## Growth

Every answer was right. Waits are p50, p99 and longest, in seconds.

| Code | 2M | 8M | 32M | 32M with a burst and a dead machine |
|---|---|---|---|---|
| fc0c7c9 | 0.42, 0.94, 1.5 | 0.47, 1.43, 1.8 | 2.18, 8.72, 9.0, and only 25.8M/s were fed | |
| ef13c95 | | | 0.63, 1.53, 2.1 | 17.9, 36.2, 36.8 (it died just after the burst) |
| a22dcd9 | | | 0.57, 1.20, 1.5 | No result: our script had not started the S3 server |
| 0f47193 | 0.38, 0.65, 0.9 | 0.39, 0.68, 0.9 | 0.55, 1.07, 1.4 | 6.0, 13.2, 13.4 |

1. **Cold connections.** Windows go round all 64 assemblers, and each first part waited for hundreds of TLS handshakes, a dozen
   at a time: 1 to 2.5 s a part. Assemblers now connect when they start. (One machine also wrote its streams 15 s late, and
   was not used for them again.)
2. **Round trips.** Memory allowed 14 pulls at once, of some 400. A pull now starts with a brief call, of which 80 fit. Giving
   assemblers 2 GB each would do the same, but was not tried. With both changes a part takes 0.1 to 0.3 s.
3. **The reader.** It fetched one part at a time, at about 40 MB/s, and a burst stores 250 MB/s. It now fetches and unpacks 12
   ahead. One process still prints only some 500 MB/s of the burst's 1.7 GB/s, and that is the 13 s. Its look at an idle
   bucket also slowed to once a second too soon, which cost the first traces of each run.
4. **A late stream.** One of 256 was often a moment short of a reach, and the window then waited a whole round.

Wrong guesses: the planner's one thread (it took 0.24 of a core), plans (45 kB) and the S3 server (0.1 of a core) were no limit.

Growth was not measured again after 0f47193, nor was a longer burst run: no machines were to be had when we tried.

## The sale on Kafka

15 machines: three brokers (three copies, mutual TLS), four of producers, four of 16 collectors, two of two assemblers, the store
and the reader. A record is one line. Batches used zstd and **the brokers' logs were in memory**, as their disks filled in the
first run. The second fed only 1.3M/s, with waits of 7 s, until socket buffers were left to the kernel and batches made larger.

Without faults, for 60 s at ef13c95: waits of 0.56, 3.8 and 4.4 s (over 2 s only in the first three seconds), 870 ns a span, and
collectors of at most 203 MB.

Four runs of 175 s had the same faults, one after another. **Each gave all 87,216 traces, right, and no late record.** This is the
longest wait of each fault, in seconds, before and after the fix to fetching that is described below:

| Fault | Reach in lines, before | After | Reach of 5 s, before | After |
|---|---|---|---|---|
| A machine of collectors loses power, for 8 s | 1.9 | 6.6, from 5 before it | **12.5** | 10.0 |
| The planner's machine does | 1.8 | 4.4, catching up | **11.1** | 8.0 |
| A machine of collectors is cut off, for 10 s | 2.3 | 2.6 | **46** | **21** |
| What the planner's machine sends is lost, for 10 s | 5.0 | 2.5 | **120** | **67** |
| What assemblers send to one machine is lost, for 8 s | 4.6 | 2.8 | **389**, and no recovery under load | **148**, likewise |
| 80 ms and 1% loss on what both machines of assemblers and one of collectors send, for 18 s | 15.5 | 11.6 | | |
| The planner's clock is an hour ahead, for 9 s. S3 refuses it, and another plans | 4.6, catching up | 4.7, catching up | | |
| A machine of collectors is destroyed | 2.3 | 2.0 | | |

The destroyed machine's replacement took 50 s to start, so it joined only as the traffic ended. In the last column the producers
fell 7 s behind by the end. The waits in the first seconds of the second column are unexplained.

**Fetching.** Batches of some 350 kB were fetched one at a time, so a collector 80 ms from its broker read half of what the
sale writes, and the cluster caught up at only 1.6 times the sale's pace. Where fetches are slow, up to 2 MB now come at once.
That helped, but is not the cure.

**With a reach in time, the sale did not recover from a few faults in a row.** [Catching up](catching-up.md) has the causes and the
cure. These are the runs after it, at the default reach and a horizon of 30 s, with faults 25 s apart. **Every answer was right.**
The machines were hired twice. The second time their hosts kept the brokers waiting for 1 to 2.6 cores each, against 0.2 or less.

| Longest wait (s) | Quiet, before leaders were confirmed | Starved, ca6ff2d, twice | Starved, 9a17a12 | The same, OTLP |
|---|---|---|---|---|
| No fault, from the 20th second | 6.7 | 8.6; 7.2 | 7.9 | **11.1** |
| No fault, in the first 15 s | 6.9 | **12.0**; **11.5** | **11.9** | **12.9** |
| A machine of collectors loses power | 9.0 | **13.4**; **12.4** | **13.4** | **16.4** |
| The planner's machine does | 7.8 | **11.4**; 8.3 | 9.6 | **12.2** |
| A machine of collectors is cut off | 9.7 | **16.5**; **11.5** | **10.7** | **17.9** |
| What the planner's machine sends is lost | 8.9 | **17.7**; 9.3 | **10.5** | |
| What assemblers send to one machine is lost | **10.1** | **17.7**; **11.5** | **11.1** | |
| 80 ms and 1% loss | 21.5 | | 10.3 (we cannot explain the difference) | |
| The planner's clock is an hour ahead | | | 11.9 | |
| A machine of collectors is destroyed | | | **10.3** | |
| Its empty replacement joins, a minute later | | | 9.4 | |

Waits include the producers' own queue, which in the first run at ca6ff2d grew to 5.6 s and gave 281 late spans. The quiet run went on to
330 s, but once the brokers began to delete from their logs in memory, the producers fell 27 s behind. So did they, by 18 s, in the next run on
those brokers. Both were right, with over 100,000 late spans each and waits of up to 22 s, but say nothing of the faults in them.

With OTLP a partition is 45 MB/s, and a scan of 7 MB took 70 ms, mostly waiting for a starved broker. The slowest partition then sets
the pace, and the cluster stayed 1 to 3 s behind. Fetching ahead of the scan would be the next thing to try.

**SIGTERM**, with a reach in lines: the longest wait in a second was 0.8 to 1.4 s before, at most 1.1 s while a machine's 16
collectors left, and 0.8 s while the planner did. Later in that run **a broker was killed** for 16 s. Two of the four producers
then fell 57 s behind, and traces waited for their streams, up to 62 s. All were right.

## A folder and the loss of power

`etg up` followed two growing files while the store's disk lost all unsynced writes, 14 times. Before each restart, what a
follower had printed was the beginning of what the store held, and an unsynced file beside it had lost its bytes. In the end
`etg verify` found all 52,460 traces. Ten losses during a backlog went the same way, but only four came after new output.
