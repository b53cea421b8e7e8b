# Dividing the page's indexing among processes

**Problem.** A burst at 12M spans/s keeps 2M spans a second. At [8 to 9 µs a span](index-in-segments.md), each replica of the page would need about 20 cores for that.

| Option | Verdict |
|---|---|
| Each process indexes some shards, and queries ask all | Not built. All the work would divide, but every query needs a merge, the processes need addresses and certificates for each other, and a lost share cannot be searched until another has opened it |
| Fixed shares by heartbeats, as exporters have, and everybody fetches the results | Not built. A process that is alive but slow or catching up keeps its share, and all others wait for it |
| **Each part is claimed by creating an object, and its rows go through the store** | Chosen. There is no membership, a slow process claims less, and every failure ends in indexing the part oneself |

Each process still merges all segments, which does not divide. A claimed part costs a write for each process and one more, so only windows from 12 MB on are divided, and only with `--divide-indexing`.

**A wrong guess:** that a process could look at a part's own object to see whether it is large. With large assemblers, that object is most of the part. So a burst is followed by the headers alone.
