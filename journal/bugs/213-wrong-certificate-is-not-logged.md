# 213. No log says that a collector has the wrong certificate

**Status:** fixed

**How it showed.** On a busy machine, the test of mutual TLS failed in 3 runs of 17. The log said only that the collector was "silent or stuck".

**Cause.** The call was hedged before its handshake had failed. The collector was a suspect from then on and got only probes, whose errors were not logged.

**Fix.** A probe that shows another reason for a suspect than the last one is logged (`cluster/src/dispatch/peers.rs`). At first that held only for one that had been silent. An independent check
found that this missed a node that is down, and then starts with the wrong certificate.

**Cost.** One more warning whenever the reason changes, and in the long run at most one in 30 s.

**Tests.** `cargo test -p etg-cluster --lib -- a_silent_node_that_then_refuses with_the_wrong_certificate`, and `cargo test -p etg --test program one_file_runs_a_cluster_on_mutual_tls`.
