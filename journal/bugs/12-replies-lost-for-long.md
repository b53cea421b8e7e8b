# 12. A receiver whose replies are lost for over 10 s counts as healthy again

**Status:** fixed

**How it showed.** With the only receiver's packets dropped for 70 s, the status was green from 30 s on, and two traces were cut short although every
span was acknowledged in the end.

**Cause.** The detector forgot a run of retransmissions 10 s after its first. By then the sender has timed out and cannot open a new connection, so
nothing showed the fault again.

**Fix.** The fault stays until a client acknowledges a byte, answers two keep-alive probes in a row, or has a request accepted on a new connection, or
until five minutes have passed without a retransmission. The unit test `retransmissions_are_a_fault_until_the_sender_has_timed_out` demanded the old
end, and was replaced by one that demands the new. Likewise, `a_span_that_is_retried_because_a_receivers_replies_are_lost_is_waited_for` now demands
that the fault is still known at its end, and is over once a reply has arrived.

**Cost.** If a receiver's only client has a bad link and then goes away, or all of its several clients vanish without closing their connections
([27](27-cut-off-from-senders.md)), the receiver counts as failed until another client has a request accepted, or for five minutes. If it is the only
receiver, all output waits that long. An independent check stopped watching after 90 s. With a second receiver, no trace waits over 35 s.

No fix can shorten that wait and keep traces whole. Take two runs that are alike until the clients fall silent. In one they are gone. In the other
they are cut off, and deliver a span of a waiting trace just before their five minutes of retries end. The receiver gets the same packets in both,
namely none, so whatever releases the trace sooner in the first run cuts it short in the second, as this bug did. A sender that is only deaf does
still send handshakes, but their absence proves nothing, because a cut can be in both directions. So this limit is listed under
[What no design can fix](../reasons-for-the-limits.md#what-no-design-can-fix).

**Tests.** `cargo test -p etg-receive lost_replies`.
