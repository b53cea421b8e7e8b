# 190. If a segment is lost while its plan is being stored, the next request with its number is lost too

**Status:** partly fixed
**Known issue:** Suppose that something other than `etg` deletes a slot's newest segments while the leader cannot store the plan that lists them, and their receiver restarts in that time. That is noticed, unless the receivers' reports are deleted or put back too, or all deleted segments are from the last half second before the receiver was killed. In those cases, as many of the slot's next segments are acknowledged and never output, and nothing reports it. The deleted segments' own requests are also lost in silence if no plan has listed them, and their receiver neither writes again nor restarts. That case has no test. After any loss in the log of requests, restart the assemblers and collectors before the receivers.

**How it showed.** In a script that was written against the fix of [bug 162](162-cached-segment-hides-its-replacement.md). The assemblers were cut off from the store for 10 s. In that time a segment was indexed and deleted, and its receiver restarted and used its number for a failing trace. In 2 of 300 such scripts of an independent check, the work halted instead, and `etg accept-gap` found nothing to give up.

**Cause.** The receiver went by the newest stored plan ([bug 10](10-lost-newest-segments.md)). The plan that is stored afterwards lists the deleted segment, which its collector still has. Nobody reads that number again.

**Fix.** Each report says how far its receiver has written its slot. A new receiver reads the reports when it starts. If its slot ends earlier, it goes on 10,000 numbers beyond the reported end, which also passes those that were written after the last report. Readers stop at that hole until `etg accept-gap` gives it up, so the loss of the deleted segments is not silent either. An independent check of 400 scripts then found neither a loss nor the halt.

What is left is a loss that no report shows. The log is then exactly as if those segments had never been written, and only the leader that cannot store its plan knows better. These do not close it, or were not built:

- Dropping the collectors' copies, as for bug 162, was tried. It does not help, as this segment is never indexed again.
- If each segment named its predecessor, the first that follows the reused numbers would show the change. Those before it would still be lost, and in silence if no more come.
- A durable record of each cut, made by the collectors, would add a write to every cut, and be lost with the reports.
- Every segment could be read again once its plan is stored. That doubles the reads of a bucket, and `etg accept-gap` would have to recognise a segment that is intact but is another one.

An independent reading found a further case, which could be fixed: a slot's unplanned end is deleted, and its receiver stays idle. Its reports show that loss, but only a receiver that starts compares them with the log. The leader could do so too. That was not tried.

**Cost.** A receiver's start takes two more requests to the log. After such a loss the work halts even if collectors still have the segments, and `etg accept-gap` names a run of over 10,000 numbers, most of which were never used. Reports have three new fields.

**Tests.** `cargo test -p etg-sim --test scripted number_is_used_again`. `nor_after_a_loss_that_no_report_shows` is a known failure. With real processes: `cargo test -p etg --test program where_the_last_one_says`.
