# 59. A replacement whose clock is behind leaves a receiver "absent"

**Status:** fixed

**How it showed.** For ten minutes after the replacement had started, every trace waited 17 s and was marked.
**Cause.** The planner compared the wall clocks of two processes.
**Fix.** It goes by the order in which its own cuts found the reports: a process replaces one with its address ([112](112-replaced-elsewhere.md)) that has made no report since. The plans keep that order, so receivers need not read each other's reports.
**Cost.** A few numbers for each receiver in a plan.
**Tests.** `cargo test -p etg-core receivers::` (`a_replacement_whose_clock_is_behind_ends_the_absence`).
