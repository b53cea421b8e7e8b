# 28. A change of leader as a broker's outage ends cuts traces short

**Status:** fixed

**How it showed.** If the leader was lost within a second of the outage's end, producers got no time for their retries.
**Cause.** An outage was recorded only when it ended, by the planner that had seen it.
**Fix.** Plans record an outage while it is open. The next cut ends it, whichever planner makes that. An independent check found that an outage of 20 s then counted as 3 s, if no assembler ran for the rest of it. A planner cannot know how long an outage has lasted that it inherits. So with OTLP it allows for a Collector's longest backoff.
**Cost.** One plan a second for the first 25 s of an outage. With OTLP, a change of leader during a broker's outage makes traces wait 45 s and a reach after it. An outage that begins while no assembler leads is [bug 111](111-outage-that-nobody-sees.md).
**Tests.** `cargo test -p etg-sim --test scripted just_before_a_broker_returns`, `… while_no_assembler_runs` and `cargo test -p etg-sim --test frozen leader_changes_as_an_outage_ends`.
