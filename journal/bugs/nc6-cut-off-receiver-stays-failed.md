# NC6. A receiver that was cut off stays failed while it gets no traffic

**Status:** fixed

**How it showed.** In an independent check of the core, a receiver behind HAProxy was cut off for 10 s. Its gRPC sender moved, and never came back. With `--balanced`, every later trace waited 25 s and was marked. With `--failover`, a drain of the other receiver counted as a time without any.

**Cause.** Only a sender could show that replies arrive again.

**Fix.** So do checks of `/readyz` that come from the address of a silent connection, and resume after a pause. Any check would not do, since a cut of only the OTLP port lets them through. Nor would a reset of the old connection, which also arrives while only replies are lost.

**Not covered.** Checks that come from another address than the senders' connections, as a kubelet's do, and a cut of only the OTLP port. One request still ends the failure.

**Tests.** `cargo test -p etg-receive count_as_resumed`, and the cases NC6.
