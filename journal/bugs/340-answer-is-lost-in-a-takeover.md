# 340. The answer that revokes an excuse is lost in a takeover

**Status:** fixed

**How it showed.** An independent check had the one consumer of a destination come as a late record, and killed the leader within a few seconds of that. The excuse stood, and a later trace whose consumer was slow was partial and had no mark.
It was the same with callees, parents and further consumer groups, and when the write of the part left its writer in doubt: 23 of 400 scripts.

**Cause.** An answer travelled only in the reply to the leader, and stayed in its memory until the next verdicts were stored. That takes a second, or up to a minute for a first answer. A part that was found in the store, or that another assembler had written, gave no answers at all.

**Fix.** A part's header has the answers that its plan's verdicts do not know of, and whoever finds the part passes them on. Each plan has those that have come since the last verdicts, and a new leader starts from both.
So an answer is either in a plan, or in a part of a window that the next leader looks at again. Neither changes what a window decides.

A part has room for 128 answers, and a plan for 1,024, of which 128 may be first answers of signatures that have hardly been met. Those that overturn a verdict come first. The answers of the sample are in no part, so a plan is stored for one that revokes an excuse, even on quiet streams. A table that is lost or rebuilt still misses the healthy traces of those seconds, which belongs to [85](85-excused-after-a-crash.md).

To store new verdicts at once was tried first. Endpoints with an ID in their name would then put 4,096 verdicts into every plan, so their first answers would still have had to wait.

**Cost.** About 25 bytes for each new answer, in its part and in the plans until the next verdicts.

**Tests.** `cargo test -p etg-sim --test scripted -- outlives_a_fault_at_any_moment from_the_sample_is_stored`
