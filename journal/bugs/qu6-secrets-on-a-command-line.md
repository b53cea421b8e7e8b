# QU6. `etg up` puts the secrets of notifications on its page's command line

**Status:** fixed

**Found by** an independent check of the page.

**How it showed.** Another user read a webhook's secret and Alertmanager's password in `/proc`. They were also in `nodes.json`.

**Cause.** Only a lone `ETG_NOTIFY_WEBHOOK` was spared.

**Fix.** The page gets all destinations in its environment. A mistyped one is no longer quoted in the error, and `--public-url` refuses credentials. Of the other flags that `etg up` hands on, those for keys and tokens are paths, and `--forward-to` refuses credentials.

**Cost.** A page that is started by hand from its `argv` notifies only if it is given the variables.

**Tests.** `cargo test -p etg --test program secrets::`

**What remains.** The path and query of `--forward-to`, and the patterns of `--redact-matches`, do not count as secrets, and are on the children's command lines.
