# 158. A clock that is far ahead can keep the mark from a trace whose spans were dropped in an outage

**Status:** open
**Known issue:** If senders drop spans in an outage, and all that is left of a trace is from hosts whose clocks are ahead by more than the outage has lasted, the trace can lack the mark `receiver_outage`. Keep the hosts' clocks in sync.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 59054000026. An error entered 56 ms before the bucket failed for 44 s. The senders dropped the trace's other spans, and it was output without a mark.

**Cause.** The error's host was 90 s ahead, and the backlog was indexed so late that this seemed plausible. By [bug 58](58-marks-long-after-a-fault.md), a trace that began over 10 s after a fault by its own clocks is not marked.

**Fix.** Not made yet.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen fast_clock_hides_a_bucket_outage` is a known failure.
