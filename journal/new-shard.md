# A new shard was slower than the table

## The problem

The assembler's table had 42 fields, kept a held span in up to six forms, and did a whole window on one thread. In an incident at 2M spans/s, assemblers took half of the cluster's CPU, and a prototype of the whole data path had taken less than they did alone.

## What was built

The shard was written anew, to replace the table once it was faster and agreed with it on 10,000 seeds with faults. A span stayed in the reply in which it came, and that of a held trace was stored once, in its window's batch.
The simulator ran both on the same plans, and compared traces, marks and late records.

| Assemblers in `target-incident` at 2M spans/s | Floors |
|---|---|
| 436a3c48 | 3.6 to 3.8 |
| f24d91ed | 4.3 |
| The table of 28733c11 | 4.8 |
| The new shard, in three runs | 5.3 to 5.7 |

These runs were on a quiet machine, but did not alternate. The new shard's longest waits were 14.6 to 16.5 s, against 16.1 to 16.6 s. It took over 80,000 held traces in 0.87 s, and agreed with the table on about 700 seeds.
Its crate was 2,300 lines longer, as snapshots and standbys had stayed, and bugs 35, 36, AS16 and NH7 were still there. Why it was slower was not traced.

## The decision

**The table stays, and is improved in place.** The new shard had failed both parts of its gate. Its code was never merged and no longer exists, so there is no patch.

The wrong guess was that a simpler layout would be faster by itself. A rewrite also had to follow every fix to the rules that was made meanwhile.
What has lasted is the comparison: `crates/assembler/examples/replay.rs` times a build on a run's stored plans, and checks the digest of each part.
