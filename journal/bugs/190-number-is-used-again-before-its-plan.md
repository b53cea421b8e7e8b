# 190. If a segment is lost while its plan is being stored, the next request with its number is lost too

**Status:** open
**Known issue:** If something other than `etg` deletes a slot's newest segments while the leader cannot store the plan that lists them, and their receiver restarts in that time, as many of the slot's next segments are acknowledged and never output. Nothing reports it. Rarely, the work halts instead, and `etg accept-gap` finds nothing to give up. After any loss in the log of requests, restart the assemblers and collectors before the receivers.

**How it showed.** In a script that was written against the fix of [bug 162](162-cached-segment-hides-its-replacement.md). The assemblers were cut off from the store for 10 s. In that time a segment was indexed and deleted, and its receiver restarted and used its number for a failing trace. An independent check of such losses also saw that halt, in 2 of 300 scripts. Both had a collector paused while a new leader started. It was not traced, and has no test of its own.

**Cause.** The receiver goes by the newest stored plan ([bug 10](10-lost-newest-segments.md)). The plan that is stored afterwards lists the deleted segment, which its collector still has. Nobody reads that number again.

**Fix.** None. Dropping the collectors' copies, as for bug 162, was tried and does not help, as this segment is never indexed again. Two more ways were considered, and not built:

- Receivers could report where their slot ends, and a new one could avoid a slot that ends earlier. That misses the last half second before a crash, and a loss that takes the reports too.
- Every segment could be read again once its plan is stored. That doubles the reads of a bucket, and `etg accept-gap` would have to recognise a segment that is intact but is another one.

**Cost.** None yet.

**Tests.** `cargo test -p etg-sim --test scripted number_is_used_again_while` is a known failure.
