# 67. `--retain-size` is exceeded whenever the lookback is shortened

**Status:** fixed

**How it showed.** With a limit of 8 MB, the windows grew from 9 to 37 MB once the log was at 70%, though it held over three minutes.

**Cause.** While the log was short, retention kept every part since the oldest held trace, since some of them might have the second copy of a held trace.

**Fix.** Those copies are in pages of their own, and only these are kept. Retention never waits for a held trace.

**Cost.** The format of parts has changed.

**Tests.** `cargo test -p etg-sim --test scripted retention_does_not_wait_for_held`
