# FD7. One announcement with a date in the future expelled every live node

**Status:** fixed

**Found by** an independent check against public bug reports and specifications.

**How it showed.** A lost collector's announcement was dated ten minutes ahead. The assembler deleted its own and the live collector's, and nothing was output.

**Cause.** Announcements expired relative to the newest date of any.

**Fix.** An announcement expires once another is seen to change 150 s after it last was, on the observer's own monotonic clock (`etg/src/node/members/renewals.rs`). Dates are compared only for one that was never seen to change, and only with the observer's own.

**Cost.** An assembler that does not announce itself asks nodes that were lost before its start for 150 s.

**Test.** The tests of `renewals.rs`.
