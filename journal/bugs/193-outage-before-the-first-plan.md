# 193. An outage before a new store's first plan is forgotten if the leader changes

**Status:** partly fixed
**Known issue:** With files or Kafka, a new store knows of no outage that came before its first plan, unless an assembler that saw it is still running. That plan is written a second after an assembler begins to lead. So if the streams are out of reach at a store's first start, and all assemblers are lost within that second or before the store has accepted any plan, traces do not wait for the producers' backoff. Those that begin within about 45 s of the outage's end can then lack spans, which are in `etg cat --late`, and have no mark. If that happens to a new store, start its assemblers a minute after the streams are back.

**How it showed.** In an independent check, `lab/checks/streams/run ETG kafka-otlp seed=388317`. The only broker failed just after a store was made, and was away for 27 s. The leader changed several times, and five traces were partial and unmarked. A takeover and new partitions just after the outage had no part in it.

**Cause.** Plans carry an open outage and the time of the last cut to the next planner, but no first plan was stored until something had been read. A planner that found no plan took the store for new, and so counted from its own start, whatever the other assemblers told it about the last cut. The same happened if all nodes were down for an outage, and the streams had been empty until then.

**Fix.** It now does so only if no assembler knows of an earlier planner (`core/src/planner/watch.rs`). And the first plan is stored as soon as a stream fails, or else after a second, even if there is nothing to plan or no collector answers (`core/src/planner/planning.rs`).

If all assemblers are lost before that, nothing in the store tells the next start from a first one. To treat that as the longest outage would delay the first traces of every store by 45 s. A plan at the very start would close the first second, but not the time in which the store refuses it, and was not tried.

**Cost.** With a reach in time on files or Kafka, a store that has read nothing has one plan, and waits after faults as any other does. So if assemblers have run on empty streams or without collectors, and are all restarted some time later, the first traces wait for up to 10 s with lines, and for up to 45 s and a reach with OTLP. A first start with healthy streams is as prompt as it was.

**Tests.** `cargo test -p etg-sim --test scripted -- first_plan has_read_nothing a_first_start_is_no_outage`. `all_assemblers_restart_in_an_outage_before_the_store_has_taken_any_plan` is a known failure.
