# 193. An outage before a new store's first plan is forgotten if the leader changes

**Status:** fixed

**How it showed.** In an independent check, `lab/checks/streams/run ETG kafka-otlp seed=388317`. The only broker failed just after a store was made, and was away for 27 s. The leader changed several times, and five traces were partial and unmarked. A takeover and new partitions just after the outage had no part in it.

**Cause.** Plans carry an open outage and the time of the last cut to the next planner, but no first plan was stored until something had been read. A planner that found no plan took the store for new, and so counted from its own start, whatever the other assemblers told it about the last cut. The same happened if all nodes were down for an outage, and the streams had been empty until then.

**Fix.** The first plan is stored at once, even if there is nothing to plan or no collector answers (`core/src/planner/planning.rs`). A store can refuse that, so a planner that finds none looks for four further signs (`core/src/planner/watch.rs`).

- Another assembler knows of an earlier planner.
- A collector was asked for the streams' ends before. The time without a cut then counts from that query.
- Its own assembler has been running, or waiting for a store that was out of reach, for 5 s or more. An independent check found that case.
- Its first query finds a stream out of reach. That outage counts from when the store was made, which the manifest now records, as `etg init` had just seen the streams.

What remains is an outage that is over before a start, of whose predecessors neither a plan nor a node is left. The manifest's age does not show that one. A store that is made at 0 s and first started at 31 s has the same manifest and the same answers
as one whose nodes ran through an outage, wrote nothing and were all restarted at 31 s. The first must be prompt. See [what no design can fix](../reasons-for-the-limits.md#what-no-design-can-fix).

**Cost.** With a reach in time on files or Kafka, a store that has read nothing has one plan, and waits after faults as any other does. So if assemblers have run on empty streams or without collectors, and are all restarted some time later, the first traces wait for up to 10 s with lines, and for up to 45 s and a reach with OTLP.
So they do if the first leader of a store had to wait 5 s for it or for the lead, or if a store's very first query fails or takes over 1.2 s, and the store was made long before or on another machine. A first start with healthy streams waits for one probe of the collectors more, which is 0.3 s if one is silent. The protocol is version 12.

**Tests.** `cargo test -p etg-sim --test scripted -- first_plan any_plan has_read_nothing a_first_start_is_no_outage`.
