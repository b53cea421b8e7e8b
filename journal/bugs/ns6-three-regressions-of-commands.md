# NS6, NS9, NS10. Three regressions of the commands

**Status:** fixed

**Found by** an independent check of the fixes of SH4, US12 and US4.

**How it showed.** Root's `etg query` failed on another user's store, and gave that user root's cache folder. `etg accept-gap` called a file on another machine changed. With the store as its run folder, `etg up` never wrote `nodes.json`.

**Cause.** All of root's files got the store's owner. Any failure to read a file counted as a change. The lock on the run folder met that on the store's.

**Fix.** The cache and checkpoints are made as the caller. Only a file that has shrunk counts. The lock is on a file of its own.

The same check saw that `etg up` ignored what `[receiver]` redacts. It now obeys that.

**Tests.** In `cargo test -p etg --test program operators::`, `what_root_writes_…` and `the_store_can_be_its_own_run_folder_…`.
