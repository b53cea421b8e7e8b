# 230. A sender's new connection waits behind strangers, and its trace is partial without a mark

**Status:** fixed

**How it showed.** An independent check flooded a receiver that had a token and 300 descriptors. One request timed out after 10 s, and its trace, of 73, was partial and unmarked. With 64MiB, 1,000 idle connections a second, errors on an old connection and the other spans on new ones, it was 9 of 86, also with 8,192 descriptors.

**Cause.** No descriptor was lacking ([bug 39](39-descriptors-used-up.md)). A receiver of 64MiB has 76 places, and one with 300 descriptors at most 141. A stranger kept its place for 250 ms, so the first admitted 300 connections a second at best. The kernel's backlog of 4,096 filled, and senders waited in it for longer than the reach. That counted as a refusal only if the places were full of uploads ([bug 49](49-stalled-uploads.md)). The limits in the guarantees do not cover this: the sender did connect, and was not closed.

**Fix.** On Linux, the kernel tells how long a new connection has waited, whether it has sent anything, and whether the backlog is full (`receive/src/backlog.rs`).

- A connection that waits for a place counts as a request that waits for the log, whoever has opened it. So the receiver confirms no time after its opening, and from 0.5 s on it reports a stall. A wait of 2 s counts as a refusal, and so does a full backlog.
- A connection that has sent nothing has its 250 ms from its opening, and not from its admission. So a flood of silent ones is shed as fast as it comes.

A first fix counted a wait only once that connection had shown valid credentials, so that strangers could not delay traces. But traces were released until then, or if the sender never got in. It also counted the wait whenever that first request came, be it hours later.

An independent check then found a second queue. With TLS and the default budget, 3,000 strangers that kept repeating a handshake took no place for long, but every request waited behind their signatures, several times. Reports stayed
healthy, and 7 of 8 traces were partial and unmarked. So the receiver now times an empty task in its thread's queue, and counts four times that as a request's wait (`receive/src/run_queue.rs`). The same flood then left 10 of 10 whole.
But a request of 400 kB in gRPC takes about 20 turns, and beside 500 strangers 5 of 7 traces were still partial. The age of the oldest upload was then counted while turns took 30 ms or more. But beside 20 strangers a request of 4 MB took 2 s in shorter turns, and 2 of 10 traces were partial and unmarked.

So each upload now has an account, to which the turns that it waits are added, however short. It is charged for one turn per 8 kB that arrive on its connection, and for at most 8 turns after the last of them. In other turns it waits for its sender.
The charge never exceeds its age, so a request of under 0.5 s adds no stall. Up to 2 ms of each look at the queue are put down to the timer, and the first 0.1 s of an upload may go uncounted.
Beside 20 strangers, all 40 traces of four runs were then whole, with requests of up to 2.3 s. Without it, 7 of 30 were partial and unmarked. Beside 60 and 500, all were whole and marked, as before.

An independent check found that this charged a slow, honest upload beside a saturated receiver for as long as it lasted, so that all traces waited up to 35 s and were marked. An account now starts from nothing whenever its upload
waits for its sender (`nor_does_a_slow_but_steady_sender_…`).

An independent reading found a possible gap in that. Under gRPC's flow control, earlier turns do delay later bytes, so a sender that pauses every few tenths of a second could be held up unseen, and a span near the end of its reach
be late without a mark. One run with such a sender left all 10 traces whole.

**Fix of the wait itself.** All that only made traces wait. Beside 60 strangers a request of 4 MB took 20 s, retries included. And with thousands of begun handshakes at 64MiB, new connections waited 27 s, which broke the promise [X18](../../lab/checks/PROMISES-security.md).
There are two queues, and each now has a bound.

- **For the thread.** Connections that have shown no credentials and begun no upload take turns, the oldest first, and between two rounds of 1 ms all other tasks run (`receive/src/turns.rs`). So a step of a known sender waits for about one handshake, however many are under way.
  On a busy receiver a round lasts as long as the others have taken, or new connections would starve.
- **For a place.** Once a connection has waited for 2 s, which counts as a refusal anyway, the grace of such connections shrinks, to 10 ms at a wait of 5 s (`receive/src/backlog.rs`). It does so only while most connections end without becoming known,
  so a crowd of senders on slow links keeps its 250 ms. Nor does the grace run while a connection waits for its first turns.

| Strangers | Slowest request before | After |
|---|---|---|
| 3,800 that stall in a handshake, at 64MiB | 27 s | 5.8 s |
| 3,800 that have sent one byte, at 64MiB | Over 11 s | 4.9 s |
| 60 that repeat a handshake with RSA, beside gRPC requests of 4 MB | 20 s, and all traces marked | 0.9 s, and none marked |

All traces of those runs were whole. The pausing gRPC sender is now held up by at most a handshake for each of its steps, as by a link that is a millisecond longer. That much can still go uncounted.

**What no design can fix.** Take a sender that begins a handshake and answers after a time *t*, and a stranger at the same address who sends the same bytes and never answers. Until *t* they are the same, and each costs a place and a signature.
With *P* places and *N* such connections before it, a receiver that lets the sender in keeps it waiting for *N t / P*, and for *N* signatures. So beside 3,800 at 64MiB, a sender that needs 0.2 s is either closed or timed out. We close it, because the
nearer senders then get in. If strangers come faster than they can be signed or closed, the backlog fills for all. And where no credentials are needed, whoever has begun an upload is a sender, and keeps its full grace.
In each case the receiver reports a refusal, so traces wait and are marked.
An independent check confirmed that. Beside 3,500 strangers for 30 s, senders that answered at once got in within 4.5 s. Those that took 150 ms needed up to 41 s with their retries, and 7 of 108 traces were partial, all of them marked.

**Cost.** Strangers can now delay and mark all traces, without the token and even if no sender suffers. That takes more connections that send something than the receiver can admit, which at 64MiB is 300 a second, or enough of any kind to fill the backlog. Traces then wait as beside a receiver that goes on refusing, and are marked `receiver_outage`. So they do under a flood of handshakes.
That wait is bounded, as for any receiver that goes on failing while it serves others. A sender that is kept out for longer leaves a partial trace that is marked.
A sender that connects and stays silent while places are short is closed sooner. In a flood, one that needs more than about 70 ms to answer can be closed at each try, where it used to wait. Handshakes get at most about half of a saturated receiver. Each new connection takes two or three more system calls.
While an upload is being fed, the receiver looks at its queue every 1 to 2 ms. An upload of megabytes that a busy receiver holds up for 0.5 s now counts as a stall, also under honest load. A slow sender that still delivers 8 kB in every turn of a saturated receiver looks like a prompt one, and can make all traces wait for as long as its upload takes.

**Tests.** `cargo test -p etg --test program strangers::`, and `cargo test -p etg-receive --lib -- run_queue turns connections`. From outside, `lab/checks/scripts/run ETG full_backlog`.
