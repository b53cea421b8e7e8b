# NR2, NR7. Failed handshakes count too readily, and not always

**Status:** fixed

**Found by** an independent check of the fixes for senders and alerts.

**How it showed.** A monitor that did not trust the authority stopped all output, as the certificate's file had an expired intermediate one (NR2). Node.js and Python's gRPC turn an expired certificate down without an alert, and were not awaited (NR7).

**Cause.** The fix of NQ2 took any alert, and only an alert, with any invalid certificate of the file.

**Fix.** Only the receiver's own certificate counts, and not the alert `unknown_ca`.

A client that hangs up after it was shown the certificate counts too, also right after the handshake, if a sender is missing at its address (`receive/src/locked_out.rs`).

**What failed.** Counting alerts and hanging up alike, from any address, while any sender was missing: see [NG3 and NG4](ng3-who-turns-a-certificate-down.md).

**What remains.** A client says nothing about itself before it turns the certificate down, so a monitor and a sender give the same bytes.

- A monitor's alerts make traces wait until the certificate is renewed.
- A sender that just hangs up is not awaited if its address is new to the receiver's process, or is also that of a health check or of a sender that puts up with the certificate.

**Tests.** `cargo test -p etg-receive --test expired_certificate`, `cargo test -p etg-receive locked_out`, and the cases NR2 and NR7.
