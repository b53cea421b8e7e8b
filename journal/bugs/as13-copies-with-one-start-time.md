# AS13. With a reach in lines, copies are output twice

**Status:** fixed in version 14

**Found by** an independent check of the assembly.

**How it showed.** 40,001 spans with one start time, written twice, came out as 80,001.

**Cause.** The window rule emptied its set of seen spans at 32,768.

**Fix.** It uses the table's `SeenHashes`, which spills to a temporary database. Windows of earlier versions still forget, so their parts keep their digests.

**Cost.** A lookup in that database for each span beyond 32,768 with one start time. Spans are told apart by 64 bits, as in the table, and no longer by 128.

**Tests.** The assembler's `copies_count_once_however_many_spans_have_one_start_time`, which also shows the doubling under version 13.
