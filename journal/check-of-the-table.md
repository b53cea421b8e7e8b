# A check of the table on separate machines

An independent check, made from the documents and the program alone, recorded what senders sent and got back in 84 runs with 7.7M traces. It used 18
clusters on a bucket, each with 3 receivers, 6 collectors and 3 assemblers on virtual machines of one core, mostly at 100,000 spans/s. Four more
machines ran `etg up` on a folder. The traffic had held traces, late spans and late copies. TLS, Kafka, old disks and the full rate were not covered.

No trace was doubled, changed, unsorted or without an error, and no node passed 392 MB.

| Fault (runs) | Traces | Partial | Longest wait |
|---|---|---|---|
| None (2) | 72,000 | 0 | 8.0 s |
| The leader or another assembler killed, paused, cut off or replaced (16) | 1,272,000 | 0 | 12.5 s |
| All assemblers, for up to 400 s (9) | 1,000,000 | 0 | 430 s |
| Collectors (6) | 451,000 | 0 | 285 s |
| A receiver lost (13) | 997,000 | 0 | 32.4 s |
| All receivers, the bucket, and combinations (9) | 521,000 | 6,974, all marked | 333 s |
| The bucket cut off for 400 s (1) | 55,000 | 2,683 marked, **29 unmarked** | over 400 s |
| Random faults (6) | 1,181,000 | 0 | 203 s |
| A folder: lost power, kills and pauses (9) | 380,000 | 0 | 106 s |
| A folder: a full disk (6) | 92,000 | 4,121, all marked. **947 lacked acknowledged spans** | 112 s |

The table leaves out the known failure of a server span whose parent comes late.

## What was fixed

- The unmarked traces: see [a request that the network delivers late](receiver-outages.md#a-request-that-the-network-delivers-late).
- A disk that another program fills: see [the lookback, given up for nothing](full-disk.md#the-lookback-given-up-for-nothing). One of the six runs had
  `etg` fill the disk itself, where the lookback is meant to be shortened.
- The status said that two leaders were cut off from each other when both were merely stuck.

## What is left

- **Faults every few seconds starve the output.** One window was stuck for 50 s while an assembler, three collectors and the bucket were healthy. The logs
  show takeovers of 17 to 30 s: each rebuilds a table from a backlog, the collectors get busy enough to seem silent, and the next takeover repeats the
  work. A shard of a backlog is now taken over only after 3 s. That helps against a busy machine, and not against real faults.
- With 50 ms to the bucket, waits reach 15 s. In a burst at 250,000 spans/s on machines of one core they reach 14.6 s, and 70 s if the leader is killed.
- `etg status` hangs while the bucket is paused, and prints no JSON while it is away.

## The repeat

Another independent check ran 22 of the scenarios again after the first three fixes, with the same faults and a new draw of the traffic. It did not have the
3 s of patience yet.

- A disk that another program fills for 10, 45 or 60 s now costs no span and cuts no trace short.
- The random faults still starve the output, with waits of up to 154 s. Every answer was right.
- **Recovery from outages of 270 to 400 s was worse than in the first check.** All four such runs ended before the cluster had caught up. Three were then
  restarted without load, and had lost no acknowledged span and left no partial trace unmarked. Their senders had given up more requests, so five to six times
  as many traces were partial and marked. In the fourth, 51,760 traces were not out 110 s after the assemblers had returned, and that run is unsettled.
- The cause of that is not known. Acknowledgements were slower and some buckets were short of CPU, so it may be the machines. But the new build also pings
  the bucket sooner, and from all collectors once one ping hangs, which adds load to a slow bucket. The two builds must be compared side by side.

## The second repeat

After [held traces were saved](saved-rows.md), a further independent check ran 54 scenarios on 4cb2f69, each until every verdict was settled. It added TLS
between the nodes, nodes that return with empty disks, and small logs. No trace was missing, doubled, changed, unsorted, or partial without a mark, apart from the known
failure of a late parent. No node passed 381 MB. The status always answered in JSON.

| Fault | Traces | Partial, all marked | Of those, lacking an acknowledged span for good | Longest wait |
|---|---|---|---|---|
| None | 72,000 | 0 | 0 | 8.3 s |
| A receiver loses power, is paused, cut off or replaced | 535,000 | 0 | 0 | 28.8 s |
| Nodes return with empty disks | 105,000 | 0 | 0 | 27.6 s |
| The leader, a machine of collectors, a clock | 325,000 | 0 | 0 | 11.7 s |
| Faults with TLS | 72,000 | 0 | 0 | 28.3 s |
| All nodes of a role | 496,000 | 54 | 0 | 121 s |
| The bucket is paused, killed or cut off | 180,000 | 0 | 0 | 69 s |
| Random faults | 322,000 | 0 | 0 | 67 s |
| No assembler for 400 s | 71,000 | 0 | 0 | 471 s |
| No bucket for 270 s, with senders that queue their retries | 48,000 | 55 | 0 | 311 s |
| The same with senders that retry all at once, and give some up | 47,000 | 17,406 | 0 | 358 s |
| A folder: power, pauses, kills, a full or slow disk | 180,000 | 0 | 0 | 106 s |
| `etg` fills its own disk | 32,000 | 688 | 688 | 94 s |
| A log of 20 to 30 s, with some errors delayed for longer | 96,000 | 2,174 | 2,174 | 62 s |
| **That log, with faults of assemblers** | 176,000 | 24,310 | **18,760** | 142 s |

- **A small log that has filled keeps itself full.** Its refusals begin an outage, which delays pulling and trimming by 26 s, and the retries then fill it again. It refused for 68 s
  after the last fault. By the time an error got in, the log had dropped its trace's other spans. Others were output while their spans were still being refused. This is a known failure now.
- With 50 ms to the bucket, the median wait on these machines of one core was 10.5 s, and the longest 12.9 s.
- 284 whole traces were marked `lookback_shortened`. A posting cannot tell a dropped copy or link from a dropped span, which may be why.
- With all collectors down, the status also warns that two assemblers both plan. In one run it blamed the store when only nodes were cut off.

Bursts, the full rate, Kafka, nodes of 64MiB and a bucket that loses power were not covered.
