# 360. Without a load balancer, a receiver's drain delays and marks traces

**Status:** open
**Known issue:** If senders still go to a receiver at the end of its drain, as they do when they know its own address, its stop counts as a kill, even if they would move on at once. A rolling restart then makes traces wait for up to 40 s. If the receiver does not come back with the same host name and address, all traces wait about 24 s and are marked `receiver_outage` for ten minutes. They are whole. Use a load balancer, or take the receiver out of the senders' addresses first. Give a container a fixed `--hostname`.

**How it showed.** In an independent check: `lab/checks/receivers/run ETG --seed 837285935 rolling-restart resize-bucket`. Its senders stay with a receiver until a try fails, and then go to another at once. In the first scenario 922 traces waited up to 40 s,
against the promise [R16](../../lab/checks/PROMISES-receivers.md). In the second, 278 whole traces were marked, and the status called the receiver dead. Before, both had waits of at most 8.6 s. Behind a load balancer they still do.

**Cause.** The fix of [bug 220](220-sender-hangs-at-a-stopped-receiver.md). While its ports are open, a receiver sees the same requests from such a sender as from a Collector that will rest for seconds after a refusal, or that knows no other address. Once they are closed, it sees nothing.

**Fix.** None. The fix of 220 stays, because without it the traces of those other senders are partial and have no mark, in every such drain. Two ways to shorten the wait were weighed, and not built:

- To wait just once, for 20 s, would not cover a sender that has no other address.
- To stop waiting once the sender's IP address is heard at another receiver would not cover senders that share an IP address, or one that picks from all its addresses again for each connection.

**Cost.** None.

**Tests.** `cargo test -p etg-sim --test scripted fails_over_at_once` is a known failure. The scenarios above are unchanged, and fail.
