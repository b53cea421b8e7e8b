# 20. `etg repair` deleted files that were not its own

**Status:** fixed

**How it showed.** It deleted `backups/orders.sql#before-migration` in the store's folder.

**Cause.** It took any `NAME#…` beside a `NAME`, at any depth, for a write that was cut short.

**Fix.** It looks only at the store's own objects and folders, and only for `NAME#NUMBER`.

**Cost.** None.

**Tests.** `cargo test -p etg --test program a_repair_deletes_no_file`
