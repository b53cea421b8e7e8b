# 49. Stalled uploads break other senders' requests, and get every trace marked

**Status:** fixed

**How it showed.** While a stranger stalled uploads on 6,000 connections, one in six of another sender's requests failed. And a sender whose stalled
uploads had been evicted kept all traces waiting and marked, by finishing one every 0.1 s. After a first fix, most first requests of over 16 kB on new
connections still failed on a receiver without a token.

**Cause.** Once memory was short, the connection that had just read was broken off, and those that had stalled were closed only every 275 ms. In the pool, a
fast flood's uploads were all too young to be evicted. And an evicted upload counted as the receiver's refusal whenever its sender next sent a byte.

**Fix.** Whoever has stalled for longest gives way, at once. When memory or places are short, such connections are closed, and nothing is read until they are
gone. The pool evicts an upload that has made no progress while others took in a quarter of it, and while it is crowded, connections are admitted one at a time.
Strangers that send much without a valid token are broken off early.

An independent check then found that honest senders suffered too, if they were more than a receiver has places for and their links were slow. Each new connection closed one in the middle of
its upload, most of which counted as nothing, so 60 of 268 traces were partial and unmarked. Now an upload is displaced only once others have overtaken it, and is not closed for a new connection while it brings 4 kB a second.
One place judges every upload that the receiver ends (`uploading.rs`). It is a refusal if data was still coming. If its sender had paused for up to 10 s, traces wait for one retry and are not marked. A table that is
full of uploads counts as a refusal too, as senders wait in the backlog. The pool evicts no more uploads than it needs to.

That left 3 of 676 traces partial, whose senders had used an idle connection after it was closed for room. Such a socket now stays open for reading, for a minute, and a request that
comes on it counts as a refusal. So does that of a new connection, if the receiver needs no credentials or senders are crowding each other out. Beyond 1,024 such sockets, traces wait at every closing.

Waiting for room caused a bug of its own. While any new connection could still be displaced, nobody was broken off, so thousands of uploads in step took a receiver of 128 MB to 141. That wait now ends 3 MiB above the mark.
And the library for HTTP/1 does not run during it, as it enlarges its buffer before each read, which added 45 MB that nothing measured.

A sender that paused in its retry too, and was evicted again, still left a partial trace without a mark. That had been called unavoidable, which is true only if it cannot be told from a stranger. Now an upload
with credentials that is broken off is a refusal, unless it had been silent for over 10 s. Traces then wait 20 s, which covers a third try, at any receiver. A pause adds to the time between tries, so two such refusals by one receiver count as one
fault from up to 21 s apart, and mark the traces. Marking only when a retry is broken off was tried first. It gave no whole trace, and missed a retry that went to another receiver.

An independent check then held 5,000 idle connections without the token. First uploads that had shown it, and paused, were closed among those, so 15 of 199 tries failed and all traces were marked. While connections
without a token are over a quarter of all, only they are now closed for being silent.

**Cost.** Without a token, a flood cannot be told from senders, so traces wait while it lasts, and are marked if uploads must go within half a second. A sender that has the token can do the same, now also with uploads that
stall for up to 10 s, so that part of the first fix is given up for whole traces. Two unrelated uploads that are broken off 5 to 21 s apart cause needless marks. Such a sender can also keep a place with 4 kB a second, where that took 128 kB. Two cases are left, and argued in the guarantees: a new connection that is closed among strangers before it has shown its credentials, and, on a receiver that needs no credentials, a sender that pauses in its retry too.

**Tests.** `cargo test -p etg-receive --lib -- connections:: pool::`, and `cargo test -p etg --test program -- evicted_during_a_pause closed_for_room swell_in_step is_evicted_too evicts_that_retry two_evictions stalling_again`.
