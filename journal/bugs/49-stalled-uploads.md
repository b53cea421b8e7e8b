# 49. Stalled uploads break other senders' requests, and get every trace marked

**Status:** partly fixed
**Known issue:** On a receiver without a token, a flood of stalled uploads can make most first requests of over 16 kB on new connections fail. Traces are then marked, and some are partial. Use a token wherever strangers can reach the port.

**How it showed.** While a stranger stalled uploads on 6,000 connections, one in six of another sender's requests failed. And a sender whose stalled
uploads had been evicted kept all traces waiting and marked, by finishing one every 0.1 s.

**Cause.** Once memory reached its upper mark, any connection that read was broken off. And an evicted upload counted as the receiver's refusal
whenever its sender next sent a byte.

**Fix.** Connections that have sent over 16 kB without a valid token or an accepted request are broken off at the lower mark at which admission stops,
so a flood does not reach the upper one. An upload that is broken off for memory counts as a refusal, so traces wait for its retry. An evicted upload
that had no data for half a second is refused as `incomplete`, which is retryable but no fault of the receiver. What is left would take closing
stalled connections at once, in place of the one that has just read. That was not tried.

**Cost.** On a receiver without a token, a flood cannot be told from senders. While memory is that short, a new connection's first request of over 16
kB is broken off too, and traces wait. Traces do not wait for the retry of an upload that had stalled.

**Tests.** `cargo test -p etg-receive strangers_that_send_much` and `cargo test -p etg-receive an_evicted_upload`.
`stalled_connections_give_way_to_a_new_sender_without_a_token` is a known failure.
