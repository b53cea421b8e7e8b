# 49. Stalled uploads break other senders' requests, and get every trace marked

**Status:** fixed

**How it showed.** While a stranger stalled uploads on 6,000 connections, one in six of another sender's requests failed. And a sender whose stalled
uploads had been evicted kept all traces waiting and marked, by finishing one every 0.1 s. After a first fix, most first requests of over 16 kB on new
connections still failed on a receiver without a token.

**Cause.** Once memory was short, the connection that had just read was broken off, and those that had stalled were closed only every 275 ms. In the pool, a
fast flood's uploads were all too young to be evicted. And an evicted upload counted as the receiver's refusal whenever its sender next sent a byte.

**Fix.** Whoever has stalled for longest gives way, at once. When memory or places are short, such connections are closed, and nothing is read until they are
gone. The pool evicts an upload that has made no progress while others took in a quarter of it, and while it is crowded, connections are admitted one at a time.
Strangers that send much without a valid token are broken off early. An upload that is broken off counts as a refusal, so traces wait for its retry, unless it had
had no data for half a second.

**Cost.** Without a token, a flood cannot be told from senders. If it is so fast that uploads must go within half a second, traces wait and are marked while it lasts,
and a sender that pauses for as long as the flood takes to fill the memory must retry. Traces do not wait for the retry of an upload that had stalled.

**Tests.** `cargo test -p etg-receive --lib -- connections:: pool::`.
