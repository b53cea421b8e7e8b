# AS14. Copies count towards the cap on a trace

**Status:** fixed in version 14

**Found by** an independent check of the assembly.

**How it showed.** A trace of 260,002 spans whose requests were sent twice was cut before its root, and marked `too_large_to_hold`.

**Cause.** The cap went by the totals of all pulled entries.

**Fix.** A row that remembers its hashes counts exactly. A larger one estimates its distinct entries from the clear bits of its Bloom filter, which depend neither on copies nor on the order. At 500,000 the standard deviation is under 200, and 1,250 are taken off for safety. Without evident copies, the exact total counts as before.

**Options not taken.** An exact count would read all spans again in each window in which a trace near the cap gains a copy.

**Cost.** A trace may take eight times the cap in temporary files. Beyond that it is released and marked.

**Tests.** The table's `copies_do_not_count_towards_the_cap`.

**What remains.** A trace within about 1,250 entries of the cap can still be cut, with its mark, by as few copies. Beyond 32,768 spans, copies are taken to be of the average size.
`a_few_copies_do_not_take_a_trace_over_the_cap` is a known failure. Cutting only beyond the estimate's error would mend it, but would hold a trace of 500,001 distinct spans, which the other test forbids.
Counting the hashes that the filter has surely not seen depends on their order, and a rebuilt table pulls in another. A table that stores each span once can count exactly.
