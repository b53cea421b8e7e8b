# 213. No log says that a collector has the wrong certificate

**Status:** fixed

**How it showed.** On a busy machine, the test of mutual TLS failed in 3 runs of 17. The log said only that the collector was "silent or stuck".

**Cause.** The call was hedged before its handshake had failed. The collector was a suspect from then on and got only probes, whose errors were not logged.

**Fix.** The first probe that shows why such a suspect cannot be reached is logged (`cluster/src/dispatch/peers.rs`).

**Cost.** One more warning for a node that falls silent and then refuses connections.

**Tests.** `cargo test -p etg-cluster --lib a_silent_node_that_then_refuses`, and `cargo test -p etg --test program one_file_runs_a_cluster_on_mutual_tls`.
