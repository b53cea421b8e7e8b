# 1104. Two fresh seeds pass their limits on time

**Status:** partly fixed

Nothing is lost or wrongly marked in either. Both are frozen, and the first is a known failure.

- `connected_sender_outwaits_a_lost_receiver` (349075000124). One of two receivers is silent for 18 s, and a whole trace waits 49 s.
- `log_is_trimmed_late_after_churn` (2139076000065). With policies, a flapping receiver and assemblers that come and go, the log is first trimmed after 341 s, where 322 s are allowed. The cause is not traced. Span metrics were being counted meanwhile, and the seed passes without policies.

In the first, the guess was that a sender is not seen to leave. But all leave within 14 s. One request is exported seconds after its spans have ended, times out after 10 s and rests for 6.7 s, and so is over 20 s old after a single failure.
That is also the age of a prompt export which has failed three times, whose sender needs the full backoff. [1241](1241-one-receiver-costs-over-35-seconds.md) has what a higher limit would cost.

`log_is_trimmed_late_after_churn` passed by chance from a7c7aeaa on, and failed again with the rate limits of version 14. A first guess, that the span metrics kept the log, was wrong.
The first checkpoint after a change of the shards copied the inherited files one at a time, which took about 90 s on a bucket of 100 ms, and the log is kept until then. Small files are now copied up to 32 at a time. With eight, the last segment still went 5 s late.

It fails again, by 4 s, since [FU1](fu1-late-follow-ups-hold-whole-traces.md) was fixed. That change does not touch trimming, but shifts the timings by milliseconds.
It failed by 12 s once the table recorded tenants. Full files were still copied one at a time. With two at a time it passes.

`connected_sender_outwaits_a_lost_receiver` passes by chance since the leader polls for requests to keep traces, which shifts the simulator's latencies. The bug is not fixed.
The same scenario fails with three of the next eight seeds for its latencies. One of those is frozen as `late_export_outwaits_a_lost_receiver`, and later passed by chance too. So the known failure now runs it with sixteen sets of latencies.
