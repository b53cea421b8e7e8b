# QU6. `etg up` puts the secrets of notifications on its page's command line

**Status:** fixed

**Found by** an independent check of the page.

**How it showed.** Another user read a webhook's secret and Alertmanager's password in `/proc`. They were also in `nodes.json`.

**Cause.** Only a lone `ETG_NOTIFY_WEBHOOK` was spared.

**Fix.** The page gets all destinations in its environment. A mistyped one is no longer quoted in the error, and `--public-url` refuses credentials. Of the other flags that `etg up` hands on, those for keys and tokens are paths, and `--forward-to` refuses credentials.

**Cost.** A page that is started by hand from its `argv` notifies only if it is given the variables.

**Tests.** `cargo test -p etg --test program secrets::`

**The same mistake** was left for the path and query of `--forward-to`, which `etg up` also printed, and for the patterns of `--redact-matches`. They now go into files of mode 600 in the run folder (`up/private_flags.rs`).
Variables would not do: a receiver that is started by hand from its `argv` would lack them, and store what it was to mask.
`no_credential_of_a_running_cluster_…` gives a cluster every kind of credential but Kafka's, which `kafka::security` has.
