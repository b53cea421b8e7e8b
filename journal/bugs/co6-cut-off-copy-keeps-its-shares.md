# CO6. A copy that is cut off from its target keeps its shares

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** One copy's packets were dropped. After 156 s, 44% of the traces had not reached the healthy backend. With Kafka it took 70 s.

**Cause.** A share counted as failing only after errors, each of which took a timeout. A job that was blocked in a call to Kafka could not hand its share over either.

**Fix.** A share also fails if it has for 10 s neither delivered anything nor found that there is nothing to send. Three seconds after it is given up, the heartbeat no longer claims it, even if its thread is still blocked. Kafka fences that one.

**Cost.** With a backend that takes over 10 s for every answer, shares move until all copies count as failing, which repeats the requests in flight.

**Tests.** `program`: `export::stalls::a_copy_that_gets_no_answers_loses_its_shares_before_any_timeout` and `so_does_a_copy_that_is_blocked_in_a_call_to_kafka`.
