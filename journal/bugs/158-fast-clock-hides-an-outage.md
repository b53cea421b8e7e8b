# 158. A clock that is far ahead can keep the mark from a trace whose spans were dropped in an outage

**Status:** fixed

**How it showed.** In the [fresh seed](../fresh-seeds.md) 59054000026. An error entered 56 ms before the bucket failed for 44 s. The senders dropped the trace's other spans, and it was output without a mark.

**Cause.** The error's host was 90 s ahead, and the backlog was indexed so late that this seemed plausible. By [bug 58](58-marks-long-after-a-fault.md), a trace that began over 10 s after a fault by its own clocks is not marked.

**Fix.** The clocks can clear a trace only if a cut was made between the fault's start and the error's entry.

**Cost.** If no cut is made from before a fault until long after it, as when the assemblers are down too, all traces of that backlog are marked.

**Tests.** `cargo run -p etg-sim -- --frozen fast_clock_hides_a_bucket_outage`.
