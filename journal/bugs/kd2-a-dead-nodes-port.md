# KD2. Another user took a dead collector's port, and changed stored spans

**Status:** fixed

**Found by** a reading of the code, and then shown on the real programs.

**How it showed.** With nodes that were started by hand on loopback, about half of 100 traces were stored with another user's text, without a mark.

**Cause.** Only `etg up` gave its nodes `--store-tls`.

**Fix.** That is the default unless `--tls` or `--no-tls` is given. A node of another store now fails in the handshake, so that error names the cause.

**Cost.** Such nodes now pay for TLS, as those of `etg up` do. A cluster that gave `--no-tls` to only some nodes must give it to all.

**Test.** `shared_machine::a_node_that_is_started_by_hand_without_a_flag_takes_only_calls_with_the_stores_certificate`.
