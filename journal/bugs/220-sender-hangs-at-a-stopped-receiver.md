# 220. A request that hangs at the machine of a stopped receiver is not waited for

**Status:** no fix is possible
**Known issue:** If a sender still goes to a receiver that has stopped in good order, and that machine does not even refuse the connection, as when it was switched off, the request hangs until it times out. Its traces can be output without those spans, and have no mark. If the sender retries, the spans are in `etg cat --late`. Take a receiver out of the senders' addresses or the load balancer before you stop it, and leave its machine up until then.

**How it showed.** In the [fresh seeds](../fresh-seeds.md) 109061003008 and 176061003009. A receiver without a load balancer stopped, and within a second nothing from its machine reached the senders any more. One that had been quiet sent its next request there 5 to 7 s later, and timed out after 10 s.

**Cause.** A receiver that says it has stopped begins no outage, as a closed port sends a sender elsewhere at once. The fault began after its last report.

**Fix.** None. Take that run, and one in which the quiet sender has nothing to send. No process of `etg` sees any difference until the retry, which comes more than 10 s after the trace's other spans. The second run is an ordinary drain, whose traces must be prompt and unmarked. To treat every stop as the loss of a machine would make all traces wait 24 s and be marked for ten minutes after each one ([71](71-receiver-not-replaced.md)).

**Cost.** None.

**Tests.** `cargo run -p etg-sim -- --frozen sender_hangs_at_a_stopped_receiver` is a known failure.
