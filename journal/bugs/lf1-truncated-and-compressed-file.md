# LF1. A file that is truncated, rotated and compressed loses spans without a mark

**Status:** partly fixed

**Found by** an independent check of the fixes.

**How it showed.** While no cluster ran, a file gained a span of 20 failing traces, was truncated, and was rotated and compressed by logrotate. All 20 lacked that span, with no mark. Version 15 marks them.

**Cause.** Any empty gzip file counted as read. The oracle of the property test had been told to excuse this, as if the file had been deleted.

**Fix.** An empty gzip file counts as a loss if a live file with content has left, and no other gzip file has that content. The oracle excuses only a file that is deleted or uncompressed again. Seed 21544, in which the successor is also copied and truncated, still has no mark. That is not traced.

**Cost.** Traces are marked if a live file is deleted and its empty successor is compressed, both between two looks.

**Tests.** Seed 12119 in `so_it_is_in_the_seeds_that_have_failed`, which had needed the excuse. `so_it_is_if_a_truncated_file_is_compressed_and_its_successor_copied` is a known failure.
