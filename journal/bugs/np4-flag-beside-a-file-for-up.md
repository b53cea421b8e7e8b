# NP4. A flag beside a file for `etg up` removes an error rule

**Status:** fixed

**Found by** an independent check of the fix of OP4.

**How it showed.** `etg reconfigure --config F --hold 2m` dropped a rule that a flag of `etg up` had added to the file's.

**Cause.** A store recorded its first file only if that named the store and the streams. So the overridden keys of any other looked like edits, and its lists replaced the store's.

**Fix.** The first file is always recorded. Beside other flags, such a file only adds items to a list.

**Tests.** `cargo test -p etg --test program a_flag_beside_a_file_for_up_alone`.
