# 67. `--retain-size` is exceeded whenever the lookback is shortened

**Status:** open
**Known issue:** While the log of requests is too small for the lookback, retention waits for held traces, so the store can pass `--retain-size` by a hold's worth of output. Leave that much room, or raise `--log-size`.

**How it showed.** With a limit of 8 MB, the windows grew from 9 to 37 MB once the log was at 70%, though it held over three minutes.

**Cause.** Retention waits whenever the plan says that the log is short. The parts get copies of held traces only if the log holds less than the hold and three reaches.

**Fix.** Not tried. Record in the table's summary whether the parts have such copies, and wait only then.

**Cost.** None yet.

**Tests.** `cargo test -p etg-sim --test scripted retention_does_not_wait_for_held` is a known failure.
