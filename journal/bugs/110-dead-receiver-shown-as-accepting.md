# 110. After a change of leader, the status calls dead receivers accepting

**Status:** fixed

**How it showed.** An independent check killed all receivers, and then the leader. `etg status --json` listed them as accepting for as long as they stayed dead. Its verdict was right.
**Cause.** A new planner takes each report for fresh, until 2.5 s have passed without another. But its clock stands still while no receiver accepts.
**Fix.** A report that the last plan already knew, of a receiver that had fallen silent, stays old.
**Cost.** None.
**Tests.** `cargo test -p etg-core although_the_clock_stands_still`.
