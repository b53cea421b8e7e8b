# 27. A receiver that is cut off from its connected senders cuts traces short

**Status:** fixed

**How it showed.** A firewall dropped all packets between a receiver and its sender, which timed out and retried at another. The trace was output
without that span, unmarked, under a green status.

**Cause.** The receiver still reached the log, and saw no retransmissions, so it looked idle.

**Fix.** Up to eight connections that have had a request accepted get a TCP keep-alive probe each second while they are idle. Once none of them answers,
time is held back, and after three probes replies count as lost (bug 12). At first this took two connections, so that one client that vanishes would cost nothing.
But no packet comes in either case, so nothing tells them apart, and whole beats prompt. Nor did it keep anyone out, as a hostile client can open two. What bounds
the harm is that any other client which is heard, if only by answering a probe, prevents the fault or ends it.

A cut shows only with the next probe, so a span that was sent in the last 1.5 s of its trace's reach still became a late record. A receiver with such connections
now confirms time only up to when it last heard a client.

**Cost.** Up to eight packets a second. Every trace waits about 0.3 s longer, and up to 1.4 s while all of a receiver's clients are idle. If a receiver's only client vanishes
without closing its connection, the receiver counts as failed until another client is heard, or for five minutes. Traces are marked meanwhile, and wait if there is no other
receiver. That time cannot be shorter, as a Collector that is cut off looks the same and retries for as long.

**Tests.** `cargo test -p etg --test program -- cut_off_from_its a_cut_just_before only_sender_of_a_receiver a_client_that_vanishes`, and `cargo test -p etg-receive lost_replies`.
`a_client_that_vanishes_or_alone_hears_nothing_begins_no_outage` demanded that a lone silent client is no fault. Its replacement makes the same demands beside
an idle client. The unit test of that threshold now demands a fault for one connection too.
