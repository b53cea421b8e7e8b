# US4. A second `etg up` takes the first one's monitoring with it

**Status:** fixed

**Found by** an independent check of plain use by the manual.

**How it showed.** After the second was stopped, `targets.json` had only dead addresses, and a quiet cluster was called `stopped` for five minutes.

**Cause.** Each run wrote the run folder as its own. An idle leader wrote its addresses only that often.

**Fix.** Only the run that holds the folder's lock writes there, and another takes over when it stops. In a folder, the leader writes its addresses every 10 s. The second run is not refused, since the interface allows it.

**What remains.** In a bucket, that still takes five minutes for an idle run without `--follow`.

**Tests.** `cargo test -p etg --test program a_second_run_leaves`.
