# A file for the records that leave a collector's memory

**Problem.** Every shard pulls from the same records, and a collector fetches and decompresses them once only if it keeps them until the slowest shard has come.
So the planner lets the open windows own half of what the collectors can keep. With eight collectors of 512 MB that was 3.9M spans, or 1.9 s of the target's traffic.
Once a window took longer than that, less was planned than arrived. After a lost zone this rule blocked the planner for 93% of the time, while half of the machine was idle.

**Choice.** Records that leave the memory go to a temporary file, and the capacity that a collector reports counts that file.

| Question | Choice | Why not the other way |
|---|---|---|
| When to write | On credit. Each record that leaves is noted with a bit for each span. A pull that a note could have served buys the writing of 16 times that record | The prototype always wrote, 47 MB/s for each collector. The collector does not know which windows are finished, and searches have no window at all. Without the bits, every search for an older span of a calm trace would buy writes |
| What to write | Batches of 512 KB, compressed with LZ4 | A write for each record is a request to the disk for every few spans of an SDK. In a container the page cache counts against the limit, so the bytes do reach the disk |
| Who waits | Two blocking threads write. Only a pull that wants a batch waits for its read, for at most a second | The prototype read and wrote under the lock of all open records |
| A slow or failing disk | After a second of delay beyond 20 ms for each read or write, or after any error, the file is closed for a minute and counts as no capacity | Counting dropped batches would also blame the disk for a busy processor |
| A wrong byte | Each batch has a checksum in memory. Each span is also checked against its index, as before | |
| A tmpfs | Half the size | No file at all would take the gain from every machine whose `/tmp` is one |

The ring itself is that of the file of indexes, which now shares it.

## What it gains

All figures are single runs on 32 cores beside builds. *Starved* is the share of time for which the nodes' threads waited for a core. On a quiet machine that is about 30%, so the counters say more than the waits.
The collectors' files were on ext4, with a large page cache.

| Run | Starved | Wait: median, p99 | Finished |
|---|---|---|---|
| `target-late-errors` for 60 s, in the release | | 15, 55 s | No |
| The same with only this change | 55% | 14.4, 16.0 s | Yes, and the answer was right |
| The simulator, where the memory lasts a second and a window takes two: the last output of 31 s of traffic, without and with the file | | 52.7 and 41.5 s | Yes |

With the file, the caches never blocked the planner in the first scenario. **Its aim of 12 s is missed.** The longest wait stays over a minute, for the 499 traces that are [held for a further attempt](bugs/sd7-short-server-span-leaves-a-timeout-open.md).

**That no backlog follows a lost zone has not been shown here.** The one run of `target-zone-lost` was starved by 89%, and the lab declared it void. It had waits of 104 s and did not finish. The caches blocked the planner for 63 s of it.
The likely reason is that the capacity cannot exceed the spans whose indexes fit the memory, which no file raises. Deciding took 0.6 s of a step's 1.3 s.

## Bad disks

These are runs of `target-late-errors` for 35 s at 400,000 spans/s, with three collectors. A preloaded library slowed or damaged the collectors' reads and writes, so no page cache hid the disk.

| Disk | Before the work on speed | With the file of records |
|---|---|---|
| Healthy | | p99 8.5 s |
| Full after 8 MB, and every fifth read has a wrong bit | | p99 8.5 s, and the answer was right. Both files were given up, with a warning |
| 15 MB/s | The waits grow without end, to 29.3 s after 20 s of errors | The same, to 29.7 s. The file of records was left alone |

**A slow disk is far worse than a full one, and the cause is the file of indexes.** That is still read and written on the threads that serve calls, under the cache's lock, however long it takes.
It should get the same rule for a slow disk, with a time for each megabyte. That was not built: losing those indexes in a backlog is dear, so the threshold needs a run on a quiet machine.

## Tried, and not taken

**The pages of old blocks in a file too** ([spilled-pages.patch](spilled-pages.patch)). A later turn of a block is for traces that had not failed at the one before, so it needs the request again and not the trimmed record.
At 400,000 spans/s the log was fetched at 36.3 MB/s in place of 40.5, a collector wrote 704 MB in place of 288, and the p99 was 8.7 s against 8.5. The one run at 2M was starved by 78%, and did not finish with a p99 of 33 s.
It may pay where links are full, and nothing here shows that.

**Spacing plans by the length of the queue** ([spacing-by-the-queue.patch](spacing-by-the-queue.patch)). With the file, the planner waits for `spacing`, which is a second for every four open windows. If a step takes 1.3 s, that settles at seven or eight open windows,
and a new one queues for 10 s. That would explain the waits of 14 to 16 s above. The patch makes the next plan wait as long as the open ones span, so two or three stay open.

| In the simulator | Longest wait today | With the patch |
|---|---|---|
| Requests to the store take 0.3 and 0.5 s on two assemblers | 5.1 s | 4.5 s |
| 0.4 and 0.6 s | 5.4 s | 5.8 s |
| Collectors are 40 times slower | 8.0 s | 6.2 s |
| 50 times | 8.9 s | 9.5 s |
| 100 times | 21.6 s, with 9 windows open | 20.0 s, with 4 |

So the gain that the model promised did not show. It also fails two tests of shards, and a step that knows no next plan cannot prefetch. Its one run at 2M was void, with 87% starved.

**A cap on the capacity at three times the memory**, to bound one step. The indexes already limit it to about four times, so it would change little.

## Wrong guesses

- The marked traces of `target-late-errors` were taken for a matter of load. They come at any rate, from the scenario's calm start.
- A slow disk was expected to hurt through the new file.
