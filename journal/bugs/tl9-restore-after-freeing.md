# TL9. A restored backup never ran again if a file had rotated, and its start was freed since

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** `etg up` said that the stream "was replaced or rewritten", and `etg accept-gap` that nothing was deleted. Only a new store was left.

**Cause.** The command looked for freed starts only in streams that had never rotated.

**Fix.** It looks for a hole in the file of each extent (`etg/src/commands/accept_gap/freed.rs`).

**Cost.** None.

**Test.** `program`'s `lost_lines::a_freed_start_that_is_needed_can_be_given_up_after_a_rotation`.
