# SD2. Senders that cannot be told apart stay at a paused receiver, beside one that looks healthy

**Status:** open

**Found by** the simulator, with the fresh seed 2299842000119.

**How it showed.** One receiver of two was paused for 296 s, and the other's replies would have been lost for just as long. A trace was output after 133 s without its callee's span, marked `hold_expired` and `receiver_outage`.
The span came at 316 s and made a late record. Nothing was lost or unmarked, but waiting would have kept the trace whole.

**Cause.** The simulated senders know that the second receiver cannot be heard, so none tries it, and it has no reply that could go missing. To the planner, one receiver has failed and another is accepting, so senders are taken to have moved.
Only exposures hold traces for a sender that stays, and this seed's senders have neither connections nor resources to be exposed by. With senders that have resources and have delivered before, as real ones have, the same faults leave the trace whole (`…_senders_that_have_delivered_before_…`).

**Options.** The planner could count the failover as done only once the other receiver has accepted some request. That would stop the output of a quiet cluster for the senders' patience whenever one receiver is lost.
A milder form was tried: no hold runs out until some span enters after the failure, if the receiver had claimed a slot. The script still failed, probably as its paused receiver has never had a request.
To count such a receiver too would hold an idle cluster's trace for the patience when a spare receiver is lost. That history has the same log and reports as the script's until the pause ends, and its trace is due after the hold.

**Tests.** The simulator's `senders::a_trace_stays_whole_while_its_senders_avoid_the_only_receiver_that_runs` is a known failure. So is the seed, which is frozen with two sets of latencies, as `senders_avoid_a_receiver_that_looks_healthy` and `senders_stay_at_a_paused_receiver`.

Those two passed or failed by chance whenever a change shifted the latencies. Their faults end after 316 s and their senders gave up after 300 s, and a dropped request excuses its trace. They now give up after 400 s, which is also declared, so nothing excuses
a trace. With twelve sets of latencies, the scenario failed five times before and fails twelve times now.
