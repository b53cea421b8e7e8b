# 1104. Two fresh seeds pass their limits on time

**Status:** open

Nothing is lost or wrongly marked in either. Both are frozen, and are known failures.

- `connected_sender_outwaits_a_lost_receiver` (349075000124). One of two receivers is silent for 18 s, and a whole trace waits 49 s. By its log, a sender is not seen to leave that receiver, and so gets a full backoff once it is back.
- `log_is_trimmed_late_after_churn` (2139076000065). With policies, a flapping receiver and assemblers that come and go, the log is first trimmed after 341 s, where 322 s are allowed. The cause is not traced. Span metrics were being counted meanwhile, and the seed passes without policies.

`log_is_trimmed_late_after_churn` passed by chance from a7c7aeaa on, and failed again with the rate limits of version 14. A first guess, that the span metrics kept the log, was wrong.
The first checkpoint after a change of the shards copied the inherited files one at a time, which took about 90 s on a bucket of 100 ms, and the log is kept until then. Small files are now copied up to 32 at a time. With eight, the last segment still went 5 s late.
