# 70. On a bucket of 100 ms, losing or regaining one assembler makes waits of 13 to 16 s

**Status:** partly fixed
**Known issue:** If requests to the bucket take 100 ms, the loss of an assembler or of the leader adds up to 1.5 s to some traces' waits, which can pass 10 s, and more under load. Use a bucket in the same region, or give assemblers `--standby`.

**How it showed.** At 3,000 spans/s, the longest waits came just after an assembler was back. In the simulator, one fault made waits of up to 11.1 s.
**Cause.** There were three. A process that had just started read a minute of plans only eight at a time, so it took 5.4 s to take its shard back, where a stand-in had taken 1.4 s. A leader that was cut off from the collectors still wrote an empty plan, and its successor lost that race and started again. And a takeover is about 25 round trips to the bucket, on top of a usual wait of 8 s.
**Fix.** A new process reads a few plans first, and then as many at once as their size allows. Taking a shard back now takes 1.2 to 1.9 s. A stand-in keeps a shard for at least a reach and 4 s, so that handing it back does not delay the very traces that its own takeover has delayed (`one_more_fault_on_a_slow_bucket` waited 10.6 s by that). A leader that hears no collector writes no plan that is not needed. A new process that was to lead searched for the newest plan with a dozen requests in a row, which made it look stuck, so the next assembler searched again. The others now tell it the newest plan that they know of. The other round trips remain: the longest wait was 11.7 s in one run, where it had been 13.1 and 13.5 s. Removing them needs a standby that keeps the planner and the tables warm. In the simulator, one of 32 draws of latencies still waits 10.6 s: a shard is handed back just as a trace falls due, and its table is rebuilt only then. A slow reply from before a cut also made a receiver ready for a second. Such a reply still lets requests be tried, but `/readyz` now waits for a write that was sent after the last refusal.
A takeover now fetches its checkpoint beside the plans, and each part's header in one round trip, which saves up to three. [A standby](../standbys.md) saves the rest, but is off by default. A new leader's round trips remain.
**Cost.** One more round trip when a new process first takes a shard. A receiver is ready up to a second later after the log is back.
**Tests.** `shards::a_takeover_costs_traces_no_more` and `shards::a_standby_takes_over` among the scripted ones. `cargo test -p etg-sim --test scripted takes_its_shard_back`, and `cargo test -p etg-sim --test frozen after_a_refusal`. The frozen `leader_vanishes_briefly_on_a_slow_bucket`. `faults_on_a_slow_bucket_with_other_latencies` has passed since the plan comes with the leader's call, which saves each window a round trip.
