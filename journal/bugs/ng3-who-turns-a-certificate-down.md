# NG3, NG4. With an expired certificate, a new sender is not awaited and a health check is

**Status:** fixed

**Found by** an independent check of the fixes for receivers.

**How it showed.** A sender that started after the expiry had 10 of 10 traces partial and unmarked (NG3). A health check that shook hands and hung up stopped all output (NG4).

**Cause.** The fix of [NR7](nr2-handshakes-and-expired-certificates.md) counted every rejection by whether any sender's connection had closed. A new sender has had none, and a job that has exited leaves one closed for good.

**Fix.** An alert always counts again. Hanging up counts only from the address of the closed connection, for at most the patience, and not if that address has hung up on a valid certificate too.

**Cost.** A monitor that sends alerts makes traces wait again while the certificate is expired.

**What remains.** A health check that begins only after the expiry, at an address where a sender's connection has closed, gives the same bytes as that sender. Traces wait for it.

**Tests.** `cargo test -p etg-receive locked_out`, and `an_alert_is_a_refusal_even_while_…` in `--test expired_certificate`.

**Later.** Rejections count as refusals for two minutes. After that they only mark traces and keep the log, if the receiver still accepts other requests. The test is `a_lockout_holds_traces_for_the_lease_…`.
