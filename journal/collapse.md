# The collapse after the loss of a zone

**Problem.** After the loss of a zone in an incident, the cluster worked its backlog off more slowly than traffic came. A study with probes found four causes.
Collectors kept the indexes of 16 s, and traces waited 33 s. Looks at healthy traces took up to two thirds of their decompression. A backlog had one window open. And all waiting traces were released in one window.

**Result.** At 500,000 spans/s the cluster catches up, and the longest wait is 52 s. At 2M the waits stop growing at 65 s, and do not fall while the traffic lasts. **The aim of 35 s, and 10 s after a minute, is missed.**

All runs were on 32 virtual cores, in release builds with 16 units of code generation, and lasted 90 s unless this says otherwise. Two or three shared the machine, but for that at 2M. Threads waited for a core for 16 to 33% of the time. Every finished run had the right answer.

## What each change gains

These are single runs of `target-zone-lost --rate 500000 --readers store`, each with another seed, so a few seconds are noise. A build with switches took one change out at a time.
But for the first two rows, the failover was not prolonged for senders' queues. That is unsafe, and only removes their noise.

| Build | Longest wait, s | The same after the first minute | Spans indexed again | Fetched, GB |
|---|---|---|---|---|
| Without the six changes below | 96, with 43% of the traces missing | | 678M | 37 |
| With all | 55.9 | 32.9 | 3M | 13 |
| With all, not prolonged | 46.5 | 10.9 | 3M | 15 |
| No file for indexes | 47.7 | 21.5 | 115M | 16 |
| Learning is not put off | 51.4 | 24.3 | 5M | 29 |
| Large plans, and windows that take turns | 52.5 | 16.0 | 4M | 17 |
| One thread in a collector | 49.1 | 11.7 | 4M | 13 |
| A wave in one window | 48.1 | 14.5 | 3M | 13 |
| No places of their own for the planner's calls | 49.5 | 15.0 | 4M | 15 |
| All, but the watermark waits in place of rows | 51.4 | 15.4 | 4M | 13 |

No one change is decisive. The gains of threads, of pieces and of places are within the noise. The rule of eviction and the capacity of live collectors were in every row, and were not measured.
The last row showed 900,000 spans/s decompressed for looks while nothing was owned, so learning is now put off then too.

Without switches, `target-zone-catches-up` gave 51.9 s twice. Commit 436a3c48 gave 78.2 s and did finish, so the limit of 70 s has little margin on that side.
One run at 2M gave 64.6 s, with all 1,117,395 traces whole, and the largest node at 440 of 512 MB.

## What it costs

These are three pairs of runs of 36 s at 1M spans/s, with the same seed in each pair. The waits are the longest at the backend. They follow the seed more than the build.

| | 436a3c48 | With the changes |
|---|---|---|
| Sale: wait, s | 12.8, 12.1, 14.5 | 8.4, 11.6, 14.2 |
| Incident: wait, s | 15.4, 14.4, 11.7 | 15.3, 15.1, 11.5 |
| Sale: collectors' ns a span | 889, 734, 804 | 917, 903, 893 |
| Incident: collectors' ns a span | 1,517, 1,326, 1,439 | 1,920, 1,968, 1,891 |
| Sale: the cluster's ns a span | 2,351, 2,250, 2,486 | 2,492, 2,513, 2,415 |
| Incident: the cluster's ns a span | 5,203, 4,603, 5,118 | 5,552, 5,230, 5,134 |

**Collectors take a third more CPU in an incident.** Threads are the likely cause: with one, they took 2,092 ns against 2,631. The threads share one heap, which is the first thing to try.
The file's own cost was not measured. It takes about 20 bytes a span, also in calm traffic, and is written under the cache's lock, so a slow disk stalls the collector.

## Small plans made small collectors fetch a backlog again

CI's backlog of four million spans in Kafka was fetched 3.72 and 5.36 times. The limit is 3, and 436a3c48 gave about 2.2. A build with switches found the cause.

| Build | Times fetched, in each run |
|---|---|
| With small plans | 3.36, 3.45 |
| The same, and windows take turns again | 2.75 |
| The same, and no index is spared in eviction | 2.95 |
| With large plans | 2.17, 2.17 |
| With large plans and turns | 2.17 |
| **With small plans only where the collectors keep four blocks of every stream** | 2.21, 2.22, 2.18 |

Two collectors of 64MiB keep the bytes of 118,000 spans, and a block has 28,000. So each small plan listed one block of one stream, and three such windows were open at once.
A window also pulls its traces' spans from the other stream, and a collector has room for only two blocks. That these blocks were then fetched again is inferred from the plans, and was not counted by block.
Threads and the file for indexes are not in use with this budget and format.

The last row is the fix. It ran three times at once, and the backlog of 1.5 million spans gave 2.21. Collectors with room for few blocks have large plans again, and so only one open window in a backlog.
`target-zone-catches-up` was not run again with the fix.

## What is left

- **The wait for senders.** Without prolonging, it ended 43 s after the fault, as time stayed unconfirmed for up to 9 s. With it, one run waited until the traffic ended. The wave's first piece then took 3 s, and all 20 took 15 s.
- **The run at 2M was not traced.**
- **An error still waits behind a backlog of sampled traces.** Plans and blocks are now bounded by the rows that fit. In the case PO2, the time from the last request to the end of the check fell from 80 to 41 s, in one run each on a busy machine.
  To let errors overtake, plans would have to admit triggers later than errors, and keep their blocks beyond the lookback. That was not built.
- **`target-late-errors`** at 500,000 spans/s had waits of under 10 s until the traffic ended, and then one of 64 s, with or without turns. That was not traced.

## Wrong guesses

- The file was expected to matter most. Without it, the other changes still ended the collapse.
- The first run at 2M was lost, as its traffic took 48 s longer to generate than planned. The lab now fails such a run.
