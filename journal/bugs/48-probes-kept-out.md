# 48. A stranger's empty connections fail a healthy node's probes

**Status:** fixed

**How it showed.** With 1,000 empty connections a second to the port for metrics, most readiness and liveness probes failed.

**Cause.** The port accepted one connection in 10 ms, so its backlog overflowed, and each new connection beyond 16 closed the oldest.

**Fix.** Connections are accepted at once, and only the rendering of `/metrics` is paced. On Linux the kernel keeps a connection for a second unless
it sends something (`TCP_DEFER_ACCEPT`), so a probe arrives with its request and is answered before others can displace it. Keeping silent connections
in the process was tried first, and took more file descriptors than a test allows.

**Cost.** A flood of connections now takes CPU time in proportion, as it does on the other ports.

**Tests.** `cargo test -p etg --test program empty_connections_do_not_keep`.
