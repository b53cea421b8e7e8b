# 230. A sender's new connection waits behind strangers, and its trace is partial without a mark

**Status:** partly fixed
**Known issue:** A flood of thousands of connections from strangers can keep a sender's new connection out of a small receiver for as long as it lasts, and a few dozen that keep repeating a TLS handshake can hold up a gRPC request of several megabytes as long. Both delay and mark all traces. If such a request's sender also keeps pausing, its delay may go unnoticed, which could leave a trace partial and unmarked. That has not been seen. Compress requests or keep them under 1 MB, and put a proxy before receivers that strangers can reach.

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

**What is left** otherwise is the wait itself. Beside 60 strangers a request of 4 MB took 20 s, retries included. And with 6,000 begun handshakes at 64MiB, new connections waited 27 s, which breaks the promise [X18](../../lab/checks/PROMISES-security.md). `lab/checks/scripts/run ETG full_backlog` shows that, and so does the known failure `nor_do_strangers_that_have_begun_a_request`.

**Cost.** Strangers can now delay and mark all traces, without the token and even if no sender suffers. That takes more connections that send something than the receiver can admit, which at 64MiB is 300 a second, or enough of any kind to fill the backlog. Traces then wait as beside a receiver that goes on refusing, and are marked `receiver_outage`. So they do under a flood of handshakes.
That wait is bounded, as for any receiver that goes on failing while it serves others. A sender that is kept out for longer, as one was for 26 s, leaves a partial trace that is marked.
A sender that connects and stays silent while places are short is closed sooner. Each new connection takes two or three more system calls.
While an upload is being fed, the receiver looks at its queue every 1 to 2 ms. An upload of megabytes that a busy receiver holds up for 0.5 s now counts as a stall, also under honest load. A slow sender that still delivers 8 kB in every turn of a saturated receiver looks like a prompt one, and can make all traces wait for as long as its upload takes.

**Tests.** `cargo test -p etg --test program backlog`, and `cargo test -p etg-receive --lib run_queue`. From outside, `lab/checks/scripts/run ETG full_backlog`.
