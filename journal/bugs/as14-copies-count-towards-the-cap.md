# AS14. Copies count towards the cap on a trace

**Status:** fixed

**Found by** an independent check of the assembly.

**How it showed.** A trace of 260,002 spans whose requests were sent twice was cut before its root, and marked `too_large_to_hold`.

**Cause.** The cap went by the totals of all pulled entries.

**Fix.** A row that remembers its hashes counts exactly. A larger one estimates its distinct entries from the clear bits of its Bloom filter, which depend neither on copies nor on the order. At 500,000 the standard deviation is under 200, and 1,250 are taken off for safety. Without evident copies, the exact total counts as before.

**Options not taken.** An exact count would read all spans again in each window in which a trace near the cap gains a copy.

**Cost.** A trace may take eight times the cap in temporary files. Beyond that it is released and marked.

**Tests.** The table's `copies_do_not_count_towards_the_cap`.

**A few copies** were lost in the estimate's error, and still cut a trace within 1,250 entries of the cap. The margin is taken off only if a row surely has copies, so it was enough to see those sooner.
One span in 64 is now remembered, chosen by its hash (`table/src/witnesses.rs`). That takes up to 32 KiB, which the filter has given up, as a row must stay within 1 MiB. The tests are `a_few_copies_…`.

| Option | Why not |
|---|---|
| Cut only beyond the estimate's error | It holds a trace of 500,001 distinct spans, which the first test forbids |
| Count the hashes that the filter has surely not seen | That depends on their order, and a rebuilt table pulls in another |
| Remember every hash | 4 MB for each such row, which is encoded again whenever it leaves the memory |

**What remains.** Copies go unseen if none is a witness: 4% of the time for 200 copies, and 0.2% for 400. They cut only a trace that is within that many spans of the cap, and it is marked. Beyond 32,768 spans, copies are taken to be of the average size.
