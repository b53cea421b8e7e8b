# NR2, NR7. Failed handshakes count too readily, and not always

**Status:** partly fixed

**Found by** an independent check of the fixes for senders and alerts.

**How it showed.** A monitor that did not trust the authority stopped all output, as the certificate's file had an expired intermediate one (NR2). Node.js and Python's gRPC turn an expired certificate down without an alert, and were not awaited (NR7).

**Cause.** The fix of NQ2 took any alert, and only an alert, with any invalid certificate of the file.

**Fix.** Only the receiver's own certificate counts, and not the alert `unknown_ca`.

**What remains.** NR7, and any stranger's other alerts while the certificate has expired. Both need to know the addresses that have delivered spans.

**Tests.** `cargo test -p etg-receive --test expired_certificate`, and the case NR2. That of NR7 is an expected failure.
