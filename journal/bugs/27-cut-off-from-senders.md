# 27. A receiver that is cut off from its connected senders cuts traces short

**Status:** partly fixed
**Known issue:** A receiver that is cut off in both directions while only one sender is connected to it takes that sender for gone. Spans that the sender retries at another receiver can then become late records of traces that have no mark.

**How it showed.** A firewall dropped all packets between a receiver and its sender, which timed out and retried at another. The trace was output
without that span, unmarked, under a green status.

**Cause.** The receiver still reached the log, and saw no retransmissions, so it looked idle.

**Fix.** Up to eight connections that have had a request accepted get a TCP keep-alive probe each second while they are idle. If there are at least
two, and none has answered three in a row, replies count as lost (bug 12). A single silent connection cannot be told from a client that has vanished,
and `a_client_that_vanishes_or_alone_hears_nothing_begins_no_outage` demands that this is no fault. So that case stays, like that of a sender without
a connection.

**Cost.** Up to eight packets a second. The fault is noticed after 3 s, and a trace whose reach ends in those is still cut short. If all clients
vanish together, as when their one host does, the receiver counts as failed as in bug 12.

**Tests.** `cargo test -p etg --test program a_receiver_that_is_cut_off_from_its_idle_senders`, and `cargo test -p etg-receive lost_replies`.
`a_receiver_that_is_cut_off_from_its_only_sender_notices` shows what is left.
