# NC3. An idle receiver hides that all are cut off

**Status:** partly fixed
**Known issue:** With `--failover` or `--sender-retry`, if all receivers are cut off from their senders while one has no connection, traces of that time come out partial, with a mark. Their other spans become late records.

**How it showed.** In an independent check of the core, two receivers behind HAProxy were cut off for over a lookback. One gRPC Collector had used only the first. Of 27 to 41 partial traces, 15 to 20 lost acknowledged spans.

**Cause.** A receiver without a connection cannot notice a cut, so it counted as accepting. The declared failover then ended both the wait and the log's pin.

**Fix.** While a receiver says that its replies are lost, and no other has accepted a request since, the log is pinned whatever is declared.

**What remains.** Traces do not wait. The same evidence fits a sole sender that has died, and that must not hold up the traces of quiet senders for the patience. If the receivers are restarted during the cut, none says that its replies are lost, and spans are still lost (NI6).

**Cost.** After such a sender's death the log is not trimmed until some receiver accepts a request. It does not grow meanwhile.

**Tests.** `cargo test -p etg-planner frees_the_log_only_once`.
