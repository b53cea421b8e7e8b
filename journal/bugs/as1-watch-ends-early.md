# AS1. On quiet streams, late spans are dropped within a lookback of the output

**Status:** fixed in version 14

**Found by** an independent check of the assembly.

**How it showed.** A job's step failed, and the trace was output when its hold ended. Its root came 270 s later, with a lookback of 300 s, and was in no output. With other traffic it made a late record.

**Cause.** A trace was watched while its release was no older than `first_plan_needed`. That is the plan of the oldest *block* in the lookback, and says nothing about when a window was output. Without blocks it skipped the release.
The same happened when a part was stored long after its plan was made.

**Fix.** Each plan carries a `Horizon`: about nine pairs of a logical time and the window before which all were finished by then. The watch begins with the first window that may have been output within the lookback.
`Plan::are_horizons_in_order` checks the order of the horizons, and the planner stores no plan that fails it.

**Options not taken.** Lowering `first_plan_needed` would have kept plans and collectors' caches for longer. Going by the time at which a window was *planned* would have left the stall.

**Cost.** About 150 bytes in each plan. A trace is watched for up to an eighth of a lookback longer than promised.

**Tests.** In the simulator's `horizons`: `on_quiet_streams_a_held_trace_is_watched_for_a_lookback_after_its_output` and `a_trace_is_watched_from_its_output_however_long_before_that_it_was_planned`. Both failed before.
