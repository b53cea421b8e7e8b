# Seeds that fail with policies

**Open.** In seed 2279000000101, the repair of a part that is some 40 s old is refused, because it would come out differently. The rebuilt table does not release a sampled trace.
Earlier repairs of the same part succeed. So look first at how triggers are read from the parts once the table's checkpoint no longer has them.

**Fixed.** In seeds 2288000000101 and 2285000000101, sampled traces taught that a span need not be awaited, and an error trace lost its mark. They now teach only that spans do come.

**Fixed after reading, with no test yet.** A takeover could give a row the trigger of an earlier one that was dropped, or the saved spans of a sampled row that it had replaced.
The second fix has a price: with policies, a row that the stand-in for a lost plan admits does without its saved copy.
