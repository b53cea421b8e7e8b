# OP11. `--retain` counts a pause as work

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** A quiet cluster with `--retain 60s` was paused for 70 s, and on waking deleted all ten traces, after 30 s of work.

**Cause.** An idle store's time is in no plan, so retention added the monotonic clock's time since the newest window.

**Fix.** That time is summed from pass to pass, and no step counts for more than the interval and 2 s.

**Tests.** `cargo test -p etg --test program a_pause_does_not_count_towards_retention`.
