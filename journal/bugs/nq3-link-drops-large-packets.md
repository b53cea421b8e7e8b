# NQ3, NQ4. A receiver's link loses large packets, or very many

**Status:** NQ3 fixed, NQ4 partly

**Found by** an independent check of the core.

**How it showed.** With a wrong MTU for over a lookback, 8 to 20 traces lost acknowledged spans. With 30% of all packets lost, up to 49 of 605 were partial, some unmarked. The status stayed green.

**Cause.** Probes are small and get their answers, so no connection counts as silent (`receive/src/lost_replies.rs`).

The kernel's counters, read five times a second, showed what does tell. Data that has come out of order lies unreadable behind a *gap*. With the wrong MTU, both connections had one from the second look on. With 30% loss, one was open in about half of the looks.

**Fix.** A connection whose gap stands counts as silent, which exposes its traces. Unless other senders show that the link is sound, all traces wait too (`receive/src/uplink`): as for refusals if several addresses have gaps and no large request arrives, and otherwise for one more retry.

**Not chosen.**

| Option | Why not |
|---|---|
| An upload that stands still counts as silence | Its headers may be in the lost packet. And any client can stall an upload |
| Every long gap is a refusal | At 100 kbit/s, one connection's gap stood for over 20 s while the others delivered. The output would have stopped, and not just lagged |
| The receiver ceases to be ready | It would get no more requests, and so never learn that its link is sound again |

**What failed.** Ending the wait one backoff after the last gap. In one run of NQ4, the only connection fell silent for 50 s, and 71 of 609 traces were partial, 5 of them unmarked. A silence now prolongs the trouble that came before it.

**Cost.** While the link is bad, traces wait up to 75 s beyond the senders' queues. So they do if the bad link is that of a receiver's only sender.

**What remains.** At 30% loss, TCP sometimes backs off so far that the receiver is cut off from its only sender. That sender may as well have died, so the traces that have no span from it are marked, and do not wait. A lost packet leaves no gap unless a later one arrives.

A wrong MTU that hits just one address looks the same at either end of the way, and [must not stop the output](ng2-one-bad-way-holds-all-traces.md). So other traces wait for at most 75 s, and not at all beside a sender that gets through. Nor do they wait if the MTU was wrong from the receiver's start.

**Tests.** `cargo test -p etg-receive uplink`, `cargo test -p etg-receive tcp::`, and the cases NQ3 and NQ4. Both are expected failures: since the fix of NG2, 15 of 702 traces of NQ3 lose spans again. Not even the wait of 75 s begins there. `receive/src/body.rs` counts only a body's later frames, so a request of one frame has no bytes, and its address never becomes a known witness. A build with logging confirmed that. Left to try: give `Meter::add` the whole size.

**Later.** The meter now counts a gRPC body's first frame, and a steady sender whose gap stands is silent, so all traces wait and the log is kept: see [Following the senders' progress](../senders-progress.md). The case NQ3 passes.

All traces now also wait for a steady Collector that is unheard for 12 s while its receiver reports lost replies (`planner/src/overdue.rs`). NQ4 then had no partial trace in 16 runs, against one of ten runs at 1c7037c8.
That is too few to call it fixed, and other senders are not covered.
