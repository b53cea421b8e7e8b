# 360. Without a load balancer, a receiver's drain delays and marks traces

**Status:** no fix is possible
**Known issue:** Without a load balancer, a receiver's stop counts as a kill, even if its senders would move on at once. A rolling restart then makes traces wait for up to 40 s. They are whole. Use a load balancer and declare `--balanced`, or declare `--sender-retry` for senders that fail over quickly.

**How it showed.** In an independent check: `lab/checks/receivers/run ETG --seed 837285935 rolling-restart resize-bucket`. Its senders stay with a receiver until a try fails, and then go to another at once. In the first scenario 922 traces waited up to 40 s,
against the promise [R16](../../lab/checks/PROMISES-receivers.md). In the second, 278 whole traces were marked, and the status called the receiver dead. Before, both had waits of at most 8.6 s. Behind a load balancer they still do.

**Cause.** The fix of [bug 220](220-sender-hangs-at-a-stopped-receiver.md). While its ports are open, a receiver sees the same requests from such a sender as from a Collector that will rest for seconds after a refusal, or that knows no other address. Once they are closed, it sees nothing.

**Fix.** None. The fix of 220 stays, because without it the traces of those other senders are partial and have no mark, in every such drain. Two ways to shorten the wait were weighed, and not built:

- To wait just once, for 20 s, would not cover a sender that has no other address.
- To stop waiting once the sender's IP address is heard at another receiver would not cover senders that share an IP address, or one that picks from all its addresses again for each connection.

What is left is the price of an undeclared sender. With `--sender-retry` a stop costs only that time and no mark (`senders::with_quick_retries…`), and with `--balanced` nothing.

**Cost.** None.

**Tests.** `cargo test -p etg-sim --test scripted fails_over_at_once` is a known failure. The scenarios above are unchanged, and fail.
`senders::with_quick_retries_a_drain_without_a_balancer_delays_and_marks_no_trace` has the same senders and the same drain with `--sender-retry 500ms`, and keeps the 10 s.
