# OP12. `etg migrate` dropped a change of settings that was not in force yet

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** A rule was added to a stopped store of version 5. After the migration, none of ten traces that failed by it was kept.

**Cause.** The new store got the settings of the newest plan, and the log of requested settings was never read.

**Fix.** That log is copied whole, and the last plan has the settings and the revision that were in force. The leader then adopts a change as in any store, so a shorter reach still waits for the traces under way. Flags that started the old store start the new one.

**Cost.** None.

**Test.** `migrate::each_span_is_judged_by_the_rules_of_its_time_and_a_requested_change_applies`
