# 651. A refusal after a long outage is not waited for long enough

**Status:** fixed

**How it showed.** In 1 of some 8,000 fresh seeds. Nobody could reach the bucket for 52 s, and then all receivers were overloaded. A Collector's sixth try was refused about 15 s after the bucket was back, and its seventh came
45 s later. Its trace was output just then, without those three spans. It was marked `receiver_outage`, and the spans became a late record.

**Cause.** How far a sender has backed off was bounded by the time since its request was due, and that was read from the logical clock. That clock had left out 50 of the 52 s. So the model allowed for a rest of 36 s.

**Fix.** Each outage has the time that the clock has left out of it, and passes that on to every fault that its retries run into: refusals, a receiver's failure, a further break, or an outage of Kafka.

**Tests.** The frozen case `refusal_after_a_long_outage`, and `a_refusal_after_an_outage_gets_the_backoff_of_that_outages_real_length`.
