# NQ6. A loss of power halts a store whose files were not synced

**Status:** fixed, unless a sync takes over 250 ms

**Found by** an independent check of the core.

**How it showed.** The files lost their tails, their writer appended again, and the cluster halted with "replaced or rewritten".

**Cause.** Plans were made durable over bytes that were not.

**Fix.** A collector syncs a followed file that has grown before it reports its end (`source/src/syncing.rs`).

**Options that were not taken.** These were rejected on paper. To report only what is synced would let time pass over spans that have entered, and cut traces short. To wait for any sync would make a busy disk an outage, so the wait ends after 250 ms.

**Cost.** One `fdatasync` for each grown file and cut, and up to 250 ms more for a cut. The writers' data reach the disk sooner and in smaller writes. That was not timed.

**What remains.** A loss of power during a slower sync can still halt the cluster. Files that are read without `--follow` are not synced.

**Tests.** The check NQ6.
