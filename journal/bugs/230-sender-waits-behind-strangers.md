# 230. A sender's new connection waits behind strangers, and its trace is partial without a mark

**Status:** partly fixed
**Known issue:** A flood of idle connections can keep a sender's new connection to a small receiver waiting for over 10 s. Traces wait for such senders only once one of them has been let in after 2 s or more. Until then, or if none is, a trace can be output without their spans and without a mark. Give receivers that strangers can reach 128MB or more and several thousand file descriptors, or put a proxy before them.

**How it showed.** An independent check flooded a receiver that had a token and 300 descriptors. One request timed out after 10 s, and its trace, of 73, was partial and unmarked. With 64MiB, 1,000 idle connections a second, errors on an old connection and the other spans on new ones, it was 9 of 86, also with 8,192 descriptors.

**Cause.** No descriptor was lacking ([bug 39](39-descriptors-used-up.md)). A receiver of 64MiB has 76 places, and one with 300 descriptors at most 141. A stranger keeps its place for 250 ms, so the first admits 300 connections a second at best. The kernel's backlog of 4,096 filled, and senders waited in it for longer than the reach. That counted as a refusal only if the places were full of uploads ([bug 49](49-stalled-uploads.md)). The limits in the guarantees do not cover this: the sender did connect, and was not closed.

**Fix.** On Linux, the kernel tells how long a new connection has waited. If that is 2 s or more, and places were short in that time, its first request with valid credentials counts as a refusal. Traces then wait, as in any outage. In three such floods, none of 270 traces was partial.

What is left is the time before such a request is read, as when the backlog fills at once or new connections are rare. These were considered and not built:

- Counting every long wait would close it. But any stranger with some hundred connections could then delay and mark all traces, even if no sender suffered.
- A connection could lose its 250 ms by waiting in the backlog. That would get rid of silent strangers quickly, but not of those that begin a TLS handshake, which needs a round trip from senders too.

**Cost.** While a flood keeps senders waiting like that, all traces wait and are marked `receiver_outage`, also the whole ones. If a receiver needs no credentials, the flood's own requests can cause that. Once places have been short, each new connection takes one more system call.

**Tests.** `cargo test -p etg --test program in_the_backlog`. `strangers_do_not_keep_a_sender_in_the_backlog_until_it_times_out` is a known failure.
