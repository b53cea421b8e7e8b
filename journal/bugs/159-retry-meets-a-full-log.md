# 159. A retry after a lost receiver is not waited for if it runs into a full log

**Status:** fixed

**How it showed.** In the [fresh seed](../fresh-seeds.md) 169054000013. A receiver vanished at 41.5 s, and an awaited span hung in it at 47 s. The log filled up at 62.5 s, and the span entered at 98 s. Its trace had been output at 77 s, marked, and the span became a late record.

**Cause.** The outage of a full log was dated back only to a failure that was still going on. The failover had just ended, but its retries had not.

**Fix.** It is dated back to when the requests were due that are still being retried, as any other outage is since [bug 103](103-backoff-through-several-faults.md).

**Cost.** If a log fills up just after a receiver's fault, the traces of up to 20 s more wait until it has room again.

**Tests.** `cargo run -p etg-sim -- --frozen retry_after_a_lost_receiver_meets_a_full_log`.
