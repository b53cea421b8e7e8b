# IN5. A sender still backs off after its receiver is back

**Status:** partly fixed
**Known issue:** A sender that has only one receiver's address can be stuck for minutes. Traces that have no span from it yet, and no open end, come out partial and marked. Its spans become late records.

**How it showed.** In an independent check of the intake, one of two receivers was killed for 82 s, and a gRPC Collector had only its address. About 140 of 158 traces were partial. Over 40 of those, begun after the return, had no mark. Nor had any after ten minutes of absence.

**Cause.** The mark ended when a process appeared at that address, or when the report was deleted. Neither says anything about the sender.

**Fix.** While a resource of a failed receiver is unheard, the plans have an exposure of *all* traces that ends at the present. It marks them and holds none. A stuck sender that turns up at another receiver now exposes its route there too.

The marks at first ended with the resource's first delivery. But two Collectors can carry one resource, and the second may rest for a backoff more, which left traces partial and unmarked.
They now last until all senders can have retried at the receiver that is back, or else for one backoff after that delivery.

**What remains.** Those traces do not wait. It was tried to hold them all while a resource is unheard. The case IN5 then had all 158 traces whole, but `a_machine_that_is_lost_with_its_senders_…` failed.
No rule can pass both. In one history the Collector is stuck, and in the other it was lost with its receiver's machine. The log and the reports are the same until it delivers again, here after 82 s or more.
By then the second history's traces must have been out for 47 s. The receiver's return tells nothing either, as a machine that has rebooted has senders with new resources.

**Cost.** Whole traces are marked for up to a backoff after a stuck sender is back. A process that exits just before its receiver fails gets them marked too ([NR10](nr10-exited-job-marks-all-traces.md)). It needs version 14.

**Tests.** `cargo test -p etg-planner stuck_sender`, and the case `twin_backs_off.py`. The case `how=beside` demands whole traces, and is an expected failure. With `or_marked=1` it demands the mark, and passes.
