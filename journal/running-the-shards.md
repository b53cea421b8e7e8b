# Running the shards

## The problem

At 8M spans/s, waits grew while no thread was over 55% busy. Every assembler fetched and hashed every error ID, up to 367 MB/s in all. Only four windows could be open, and in a backlog one. Late assemblers were
replaced, and their takeovers made others late. Each assembler was one shard on one thread, and wrote two objects for each of 2.5 windows a second, whatever the load.

## What was chosen

| Change | Why this way |
|---|---|
| A plan with over 16 KiB of error spans has a group for each shard, before its outline | One request for the end of the object gets the outline, and one more a shard's errors. Smaller lists stay in the blocks, so a calm takeover finds them in its cache |
| The leader encloses the shard's share of the plan, and the number of gaps, in its first call | A retry reads both from the store, since an operator may have changed them |
| The IDs of each group of held rows are in an arena of the table | They take 17 bytes a row and spill to a file, so a node of 64 MiB still holds a million |
| Shards are tasks on a pool, with a heap for each thread | The simulator passes the identity as its executor. The four steps of a node of 512 MB each have half the buffers that its two had |
| The number of shards goes by the rate of spans, with room for a burst of errors | A change is a takeover of all shards, so a burst must not cause one |
| Open windows are bounded by the collectors' caches and by the memory for plans | Beyond four they are spaced out, since each costs a slow shard its round trips |
| An assembler that is back is asked beside its stand-in | Both write the same parts, so this needs no new protocol |
| On a bucket, a calm window is put off for 0.45 s, unless windows take over 0.6 s | A slow bucket has no time to spare |

## Not built

- **One object for a part with its records.** It would save a round trip and $13 a month for each shard. But retention keeps the records longer than the part, and a repair falls back on them when the part is damaged.
- **Beginning a step while its plan is being stored.** It would save the 0.09 s of `store_plan`, and cost every table whenever a leader loses a race.
- **Rows that a checkpoint can make without the plans.** A takeover still reads the outline of each plan back to its oldest row, and a new leader those of the lookback.
- **Counting traces in place of error spans** for the rows that fit. The benchmark's traffic has about three error spans in a failing trace.

## What failed

- **Powers of two, rounded up to a multiple of the assemblers.** As 100,000 spans/s set in, three assemblers went through 17 rebuilds of a table, and their requests cost $544 a month where they had cost $309. Now the early steps are 1, 3 and 8.
- **Going by the last 5 s alone.** A starved run at 2M spans/s rebuilt 20 tables, probably because senders were catching up. Now only half of a load counts until it has lasted 30 s.
- **Handing a shard back only once its home has caught up.** A part that loses its race takes twice the round trips, so on a bucket of 100 ms the home never did. It now also gets the shard when it has stopped gaining.
- **A window a second, whatever the reach.** With a reach of 1 s, two of 48 simulated runs missed their bounds on waits. It now takes a reach of 5 s.
- **A window a second, by a timer.** That added up to a second to each wait. An independent check then saw 10.4 and 10.5 s when an assembler was lost. Putting a window off for just one cut costs a quarter more windows.

## At 2M spans/s

Three alternating runs on a quiet machine and the long-tailed bucket. The new build was caacbf65 with two patches that were merged later: [keys and prefetching](keys-and-prefetching.md), and one that counts a collector's cache in stored bytes.

| Longest wait at the store | 8895fbfb | New |
|---|---|---|
| Sale | 40.2, 23.8, 24.5 s | 13.3, 11.0, 16.4 s |
| Burst | 40.8, 37.0, 37.5 s | 25.5, 14.6, 16.5 s |

**Two of the new bursts gave a wrong answer:** 15 and 7 spans came as late records, and no trace was marked. The likely cause is below.
The aim of 9 s is missed. The stage `until_plan` took 2.5 to 5.1 s on average in the sale, against a budget of 1.9 s. The sale cost about $1,150 a month for each million spans/s.

Without the patches, at ba02d4b0, three bursts of 25 s were all right, and so were three at 781726be. Their longest waits were 18.3, 17.6 and 15.0 s, against 32.0, 20.0 and 18.9 s. Six right runs pointed to the patches, which was a wrong guess.

**Late spans come of a queue in the sender.** A Collector that sends 200,000 spans/s, with ten batches of 8,192 in flight, needs acknowledgements within 0.41 s on average. They took 0.5 to 0.7 s, none was slow enough to count as a fault,
and its queue grew to 8.4 s, which breaks the reach. With four batches in flight, 1089c6f6 gave 6,475 traces late records, without either patch. The last request of one was due at 10.8 s, sent at 15.2 s and acknowledged at 15.4 s,
and the one before it was due at 7.7 s. The two wrong runs kept no such times. With quicker acknowledgements, the slowest answer in [three bursts](shards-that-drift.md#measured) came after 1.2 s, and no span was late.
