# 193. An outage before a new store's first plan is forgotten if the leader changes

**Status:** partly fixed
**Known issue:** With files or Kafka, if the streams are out of reach before a new store has its first plan, and all assemblers are restarted in that time, traces do not wait for the producers' backoff. Those that begin within about 45 s of the outage's end can then lack spans, which are in `etg cat --late`, and have no mark. If that happens to a new store, start its assemblers a minute after the streams are back.

**How it showed.** In an independent check, the only broker failed just after a store was made, and was away for 27 s. The leader changed several times, and five traces were partial and unmarked.

**Cause.** A planner that found no plan took the store for new, and so counted from its own start, whatever the other assemblers told it about the last cut.

**Fix.** It now does so only if no assembler knows of an earlier planner (`core/src/planner/watch.rs`). If all are restarted, nothing in the store tells this from a first start. To treat that as the longest outage would delay the first traces of every store by 45 s. A plan without any cut could record the outage, if some planner sees it. That was not tried.

**Cost.** A takeover before the first plan can make traces wait as any later one does, if there has been no cut for 5 s.

**Tests.** `cargo test -p etg-sim --test scripted the_leader_changes_in_an_outage_before`. `all_assemblers_restart_in_an_outage_before_the_first_plan` is a known failure.
