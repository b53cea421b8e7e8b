# NR2, NR7. Failed handshakes count too readily, and not always

**Status:** fixed

**Found by** an independent check of the fixes for senders and alerts.

**How it showed.** A monitor that did not trust the authority stopped all output, as the certificate's file had an expired intermediate one (NR2). Node.js and Python's gRPC turn an expired certificate down without an alert, and were not awaited (NR7).

**Cause.** The fix of NQ2 took any alert, and only an alert, with any invalid certificate of the file.

**Fix.** Only the receiver's own certificate counts, and not the alert `unknown_ca`.

A client that hangs up after it was shown the certificate counts too, also right after the handshake. Either kind counts only while some sender may be missing (`receive/src/locked_out.rs`). So a monitor no longer stops the output of a receiver whose senders all keep their connections.

**Not chosen.** Counting only addresses that have delivered. A restarted sender often has a new address, and a monitor may share that of a sender.

**What remains.** A client says nothing about itself before it turns the certificate down, so a monitor and a sender give the same bytes.

- While a connection that has delivered is closed and not replaced, a monitor's rejections make traces wait.
- While none is, a sender that starts for the first time is not awaited.
- A balancer that passes TCP through has one address. If its last new connection put up with the certificate, a sender behind it that just hangs up is taken for a health check.

**Tests.** `cargo test -p etg-receive --test expired_certificate`, `cargo test -p etg-receive locked_out`, and the cases NR2 and NR7.
