# TL3. `etg verify` called a right store wrong once a file's start was freed

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** With a pattern, or after any rotation, it said "WRONG: 800 traces output, 600 expected", and exited with 1 in place of 4.

**Cause.** It looked for freed starts only in streams that had never rotated.

**Fix.** It looks for a hole in the file of each extent, and reads from the first whole record behind that.

**Cost.** None.

**Test.** `program`'s `lost_lines::a_patterns_store_is_not_called_wrong_for_the_freed_start_of_a_file`.
