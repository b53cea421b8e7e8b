# IN5. A sender still backs off after its receiver is back

**Status:** partly fixed
**Known issue:** A sender that has only one receiver's address can be stuck for minutes. Traces that have no span from it yet, and no open end, come out partial and marked. Its spans become late records.

**How it showed.** In an independent check of the intake, one of two receivers was killed for 82 s, and a gRPC Collector had only its address. About 140 of 158 traces were partial. Over 40 of those, begun after the return, had no mark. Nor had any after ten minutes of absence.

**Cause.** The mark ended when a process appeared at that address, or when the report was deleted. Neither says anything about the sender.

**Fix.** While a resource of a failed receiver is unheard, the plans have an exposure of *all* traces that ends at the present. It marks them and holds none. A stuck sender that turns up at another receiver now exposes its route there too.

**What remains.** Those traces do not wait. Until it is heard, a stuck sender looks like one that was lost with its machine, and that may cost other traces no more than 35 s (`a_machine_that_is_lost_with_its_senders_…`). The case IN5 demands whole traces, and still fails.

**Cost.** With nothing declared, a process that exits just before its receiver fails gets all traces marked until a backoff after that receiver's return, or for the patience if it never returns. It needs version 14.

**Tests.** `cargo test -p etg-planner stuck_sender`.
