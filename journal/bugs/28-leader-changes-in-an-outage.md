# 28. A change of leader as a broker's outage ends cuts traces short

**Status:** fixed

**How it showed.** If the leader was lost within a second of the outage's end, producers got no time for their retries.
**Cause.** An outage was recorded only when it ended, by the planner that had seen it.
**Fix.** Plans record an outage while it is open. The next cut ends it, whichever planner makes that.
**Cost.** One plan a second for the first 25 s of an outage. An outage that begins and ends while no assembler leads is still not seen, but the clock stands still in it.
**Tests.** `cargo test -p etg-sim --test scripted just_before_a_broker_returns` and `cargo test -p etg-sim --test frozen leader_changes_as_an_outage_ends`.
