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
