# 60. `etg verify` called a sound store WRONG while retention ran

**Status:** fixed

**How it showed.** With a small `--retain-size`, 9 of 66 calls exited with 1.

**Cause.** It counted the output's bytes from one low watermark, and then checked that many from a later one.

**Fix.** It checks up to a place in the output, and not up to an amount.

**Cost.** None.

**Tests.** `cargo test -p etg --test program retention_that_runs_during_the_check`
