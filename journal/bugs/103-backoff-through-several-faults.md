# 103. A sender that runs into several failed receivers in turn is not waited for

**Status:** open
**Known issue:** If a sender's retries run into one failed receiver after another, its spans can miss their traces. In the case seen, the trace was marked `receiver_outage` and the spans became a late record.

**How it showed.** In one of about 500 seeds with a small log that demand wholeness. A request needed four tries and 41 s.

**Cause.** Not diagnosed. Probably each failover allows a span to be 20 s late, and failovers that overlap do not add up.

**Fix.** Not tried.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen sender_backs_off_through_several_faults` is a known failure.
