# 80. The logical clock gains a millisecond at each change of the leader

**Status:** fixed

**How it showed.** The property test `so_does_a_reach_in_time` failed once, at random. A span that came exactly a reach after its error was left out, after two changes of the planner that took no time.
**Cause.** A plan's time is rounded up, and the next planner ran on from it at once.
**Fix.** That planner first lets a millisecond pass. A real takeover takes longer than that anyway.
**Cost.** None.
**Tests.** `cargo test -p etg-core --test planner the_clock_gains_no_time`.
