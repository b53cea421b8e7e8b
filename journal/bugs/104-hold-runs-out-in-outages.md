# 104. A hold can run out although an outage has delayed an awaited span

**Status:** open
**Known issue:** With several short outages of a stream and a fault of a node, a span that was due within the hold can miss its trace. The trace is marked `hold_expired`, and the span becomes a late record.

**How it showed.** In one seed of the twist with short outages. The span was due 12 s into a hold of 15 s, and entered 5.3 s later.

**Cause.** Not diagnosed. It may be what is left of [bug 26](26-short-faults.md).

**Fix.** Not tried.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen hold_runs_out_in_a_second_outage` is a known failure.
