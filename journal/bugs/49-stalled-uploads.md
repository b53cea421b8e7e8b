# 49. Stalled uploads break other senders' requests, and get every trace marked

**Status:** fixed

**How it showed.** While a stranger stalled uploads on 6,000 connections, one in six of another sender's requests failed. And a sender whose stalled
uploads had been evicted kept all traces waiting and marked, by finishing one every 0.1 s.

**Cause.** Once memory reached its upper mark, any connection that read was broken off. And an evicted upload counted as the receiver's refusal
whenever its sender next sent a byte.

**Fix.** Connections that have sent over 16 kB without a valid token or an accepted request are broken off at the lower mark at which admission stops,
so a flood does not reach the upper one. An upload that is broken off for memory counts as a refusal, so traces wait for its retry. An evicted upload
that had no data for half a second is refused as `incomplete`, which is retryable but no fault of the receiver.

**Cost.** On a receiver without a token, a flood cannot be told from senders. While memory is that short, a new connection's first request of over 16
kB is broken off too, and traces wait. Traces do not wait for the retry of an upload that had stalled.

**Tests.** `cargo test -p etg-receive strangers_that_send_much` and `cargo test -p etg-receive an_evicted_upload`.
