# NC1. A rolling restart outruns the balancer

**Status:** fixed

**How it showed.** In an independent check of the core, each receiver behind HAProxy was stopped as soon as the last was ready. 67 and 83 of 2,800 traces were partial, with no mark.

**Cause.** HAProxy drops a draining receiver after one check, and takes a new one after two. For a second it had none, and Collectors backed off. The planner counted a receiver as there once its process was.

**Fix.** A drain is recorded as refusals while every receiver that stays is new and has accepted no request. New means ready for under 5 s, or half the declared failover.

That alone failed `a_rolling_restart_behind_a_slow_balancer_costs_nothing`, whose balancer keeps the draining receiver for 9 s. So a draining receiver now reports when a sender last connected, which rules the gap out up to then. Time is held back for up to 1.5 s for that evidence. With several balancers, it may come from one that is slower than the others.

Waiting for a request however old the receiver is would need no such time. But connections are long-lived, so a restarted receiver is often idle until the next drain, and every rolling restart would cost a backoff. `rise 1` in HAProxy's file would only shorten the gap.

**Cost.** Such a drain delays traces by 8 to 16 s, and marks none. A balancer that is slower to find a receiver needs a longer `--failover`.

**Tests.** `cargo test -p etg-planner a_drain_costs_a_retry`, and the case NC1.
