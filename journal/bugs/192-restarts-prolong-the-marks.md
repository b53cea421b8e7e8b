# 192. Restarts within an outage of all receivers make whole traces be marked for longer

**Status:** fixed

**How it showed.** In an independent check, a disk was full for 70 s, and the receivers were restarted seven times in it. 145 whole traces that began 25 to 34 s afterwards were marked.

**Cause.** The fix of [bug 171](171-restart-with-a-clock-that-is-behind.md) distrusts the wall clocks if they show a shorter outage than the clock that counts from boot. A new leader measured the two from different events: the first from the last process that seemed ready for a moment, and the second from the last one that its plan knows.

**Fix.** Both now count from the process that the plan knows (`Receivers::left_at`). Every known process says when that was by its own wall clock, and the latest answer counts. So a clock that has fallen behind in a restart still clears no mark. An independent check of 600 scripts with wrong clocks, reboots and restarts found none missing.

**Cost.** None. If some receiver is on a machine that has booted since, or had no receiver before, the clocks are judged as they were, with the needless marks that bug 171 records as its cost.

**Tests.** `cargo test -p etg-sim --test scripted restarts_within_a_fault_mark`, and `cargo test -p etg-core --lib a_restart_within_an_outage`.
