# 158. A clock that is far ahead can keep the mark from a trace whose spans were dropped in an outage

**Status:** fixed

**How it showed.** In the [fresh seed](../fresh-seeds.md) 59054000026. An error entered 56 ms before the bucket failed for 44 s. The senders dropped the trace's other spans, and it was output without a mark.

**Cause.** The error's host was 90 s ahead, and the backlog was indexed so late that this seemed plausible. By [bug 58](58-marks-long-after-a-fault.md), a trace that began over 10 s after a fault by its own clocks is not marked.

**Fix.** The clocks can clear a trace only if a cut had seen the fault end before the error entered. At first a cut after the fault's start was enough, and an independent check lost the mark of an error that entered during the fault.

**Cost.** If no cut is made from before a fault's end until long after it, as when the assemblers are down too, all traces of that backlog are marked. An error that enters after the fault's end and is indexed late is still judged by its clocks, as in bug 58. Plans have a new field.

**Tests.** `cargo run -p etg-sim -- --frozen fast_clock_hides_a_bucket_outage`, and `cargo test -p etg-sim --test scripted clears_no_error_that_enters_during`.
