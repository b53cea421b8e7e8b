# 159. A retry after a lost receiver is not waited for if it runs into a full log

**Status:** open
**Known issue:** If the log of requests fills up within seconds after the failover of a lost receiver, a trace whose request had hung there can be output without those spans. It is marked, and they become late records. Leave the log room for a fault.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 169054000013. A receiver vanished at 41.5 s, and an awaited span hung in it at 47 s. The log filled up at 62.5 s, and the span entered at 98 s. Its trace had been output at 77 s, marked, and the span became a late record.

**Cause.** The outage of a full log was dated back only to a failure that was still going on. The failover had just ended, but its retries had not.

**Fix.** Not made yet.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen retry_after_a_lost_receiver_meets_a_full_log` is a known failure.
