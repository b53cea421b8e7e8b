# TL6. `etg up` halted with the exit code 1

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** The runbook promises 3, and the Debian unit restarts after any other code. That unit also took the 143 after SIGTERM for a failure.

**Cause.** The supervisor turned the halt into a plain error.

**Fix.** It exits with 3, and the unit has `SuccessExitStatus=143`.

**Test.** The test in `gaps::` that deletes a segment before the start demands the code.
