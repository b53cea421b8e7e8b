# IN9, D5. One wrong end time hides a sender's queue

**Status:** fixed

**Found by** an independent check of the intake (IN9), and a review of the design (D5).

**How it showed.** In an overload, one healthy span ended an hour ahead. About 250 of 464 traces were then partial and unmarked over gRPC, and 382 of 500 over HTTP/1.

**Cause.** A sender's progress was the latest end of any of its spans. That was forgotten only without a debt, so never in an overload.

**Fix.** A request is dated by its latest end within 5 s of its median (`index/src/end_times.rs`). The median itself would make every SDK's batch look 2.5 s late. A sender's lag is the median of its last 3 to 15 requests.
A median that moves faster than time passes counts as another clock, and leaves the measured queue as it was (`receive/src/sender_queues/lag.rs`). None of 465 and 500 traces was then partial.

**Cost.** A queue shows only once all of those requests are late, or half of them by 5 s.

**What remains.** If most of a busy sender's clocks are set back by only 1.5 to 5 s, that may pass for a queue. Traces then wait that much longer, which wears off at 2 ms a second.

**Tests.** `a_minority_of_wrong_ends_does_not_date_a_request`, `wrong_clocks_hide_no_queue_and_feign_none`.
