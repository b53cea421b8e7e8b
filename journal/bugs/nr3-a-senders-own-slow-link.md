# NR3. A Collector on a slow link of its own delays all traces

**Status:** fixed where its receiver has other senders

**Found by** an independent check of the fixes for senders and alerts.

**How it showed.** It sent 20 kB requests over 480 kbit/s. Another service's traces waited 71 s after 70 s of that, and 187 s after 400 s.

**Cause.** The fix of NQ1 put every slow upload down to the receiver's link.

**Fix.** Senders that deliver without a queue or a lost packet are witnesses (`receive/src/uplink/witnesses.rs`). With as many of them as addresses in trouble, a sender that uploads nearly all the time is owed nothing.
Its connection is noted as failed from the head of its queue on, again and again, so only its own traces wait.

**Not chosen.** Taking any prompt upload for proof. A request in one packet always seems prompt. At 6 Mbit/s on the receiver's link, hardly a packet was lost, but round trips took 43 ms. So a witness's must be much shorter than the slow sender's.

**Cost.** That sender's traces are marked. A trace whose only spans from it are still in its queue does not wait for them, unless it has an open end.

**What remains.** A receiver with one sender gets the same packets whichever end of the way is slow. All traces then wait, as that keeps them whole. So they do above 5 MB/s, where the receiver's link may be full.

**Tests.** `only_its_own_traces_wait_for_a_collector_…`, `a_senders_own_queue_exposes_…` and `a_slow_link_is_its_senders_only_if_…` in `cargo test -p etg-receive`, and the case NR3.
