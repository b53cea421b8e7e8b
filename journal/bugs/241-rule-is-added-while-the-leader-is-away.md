# 241. A rule that is added while the leader is paused or cut off misses traces

**Status:** fixed

**How it showed.** In an independent check with real processes. The only assembler was paused, and `etg reconfigure --error-rule` returned as if no cluster ran. Seven traces that fail by that rule were written afterwards, and were never output.

**Cause.** The leader looks for new settings once a second, beside its other work. On waking, or without the store, it indexed the new spans with the old rules, and stored them in a plan.

**Fix.** The command returns without an answer no sooner than 3 s after it has stored the settings. So blocks that the leader requests 3 s or more after its last look are in doubt. It looks again before it stores the next plan, and starts again from the store if the settings have changed.
It goes on indexing without the store, as before. This rests on the leader's monotonic clock, which does not count a time in which its whole machine is suspended. The leader starts again after that ([343](343-suspended-machine.md)).

**Cost.** One more request before the first plan after such a fault. If the settings have changed in it, a takeover.

**Tests.** `cargo test -p etg-sim --test scripted with_the_old_settings`. With real processes: `lab/checks/streams/run ETG rule-while-paused rule-while-paused-time`.
