# 104. A hold can run out although an outage has delayed an awaited span

**Status:** fixed

**How it showed.** In one seed of the twist with short outages. The span was due 12 s into a hold of 15 s, and entered 5.3 s later.

**Cause.** The span was due in an outage of 0.94 s in which the stream failed requests. That counted as a stall, as in [bug 26](26-short-faults.md).

**Fix.** That of bug 26: after failed requests, producers of OTLP get a reach. What is left is listed there.

**Cost.** As there.

**Tests.** `cargo run -p etg-sim -- --frozen hold_runs_out_in_a_second_outage`.
