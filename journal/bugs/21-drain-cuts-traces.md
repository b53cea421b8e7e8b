# 21. Stopping a receiver in good order cuts traces short

**Status:** fixed

**How it showed.** In a rolling restart behind a load balancer that followed `/readyz` within a second, 34 of 2,562 traces came out partial, none of
them marked. Killing the receiver instead cut none short.

**Cause.** SIGTERM failed `/readyz` and closed the ports at the same instant. Senders that were still routed there were refused, and their retries
came after the reach. The receiver reported an orderly stop, so no trace waited for them.

**Fix.** The receiver fails `/readyz` first, and goes on accepting for two fifths of `--drain`, which is 10 s by default. As a share, that leaves any
`--drain` the time to answer and to report the stop. Meanwhile replies in HTTP/1 carry `Connection: close`, so that no connection is closed under a
sender at the end; HTTP/2 gets its GOAWAY then. Its reports say that it drains, so that it does not count as a receiver to which senders can go.
Without that, an independent check got partial traces when the last receiver drained behind a balancer. `etg up` stops all its receivers together, so
it sends them SIGINT, on which a supervised receiver skips the wait.

**Cost.** Stopping a receiver takes 10 s longer. If it is the last, those count as a time without a receiver, so traces are marked and wait longer:
with the real Collector, up to 10 s longer than the bound for the stop alone. A `--drain` so short that balancers cannot follow in two fifths of it
brings the bug back.

**Tests.** `cargo test -p etg --test program after_sigterm_a_receiver_is_not_ready`. `cargo test -p etg-core a_receiver_that_drains_delays_nothing`.
`stopping_the_whole_cluster_drains_its_receivers` shows that `etg up` does not wait, as it would kill its receivers before they had reported.
