# LD4. `etg verify` called a migrated store wrong

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** After `etg migrate` of a store whose log had dropped requests, it exited with 1.

**Cause.** The new log begins at 0, and so counted as untrimmed.

**Fix.** A migrated log counts as trimmed, so the command exits with 4.

**Test.** `migrate::a_store_whose_old_log_had_dropped_requests_is_not_called_wrong`.
