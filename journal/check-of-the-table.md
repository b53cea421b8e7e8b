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
