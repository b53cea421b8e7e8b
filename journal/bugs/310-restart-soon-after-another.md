# 310. With Kafka, a restart soon after another makes traces wait, and prolongs `near_gap`

**Status:** no fix is possible
**Known issue:** With OTLP in Kafka, if all collectors are restarted while producers may still be backing off from an earlier time without any, traces wait for up to 45 s and a reach. If there was a gap before, the traces that fail in that wait are marked `near_gap`. Restart collectors a few at a time, or declare `--sender-retry`.

**How it showed.** `lab/checks/streams/run target/release/etg kafka-gap seed=683734` breaks S11 and S21. All nodes are away from 26.6 s to 33.9 s, and again from 50.1 s to 51.7 s. Traces then wait until 88.6 s, and whole ones that fail until 73.5 s are marked.

**Cause.** Nobody watches Kafka while all collectors are away, so each such time counts as an outage. After the first, of 7 s, a producer may rest for 18 s. Its next try can therefore fall into the second, and it then rests for longer. `etg` allows 37 s for that.
An error that enters meanwhile may have been due before the first outage, so its lookback counts from then, and reaches the gap. The check allows for each time without collectors by itself, and not for a retry that runs into the next.

**Fix.** None is possible. Take that run, and one in which the brokers were away with the collectors both times, as when they share a power supply. In the second, a Collector fails to write a span at 27 s and again at 33 s, 41 s and 51 s, with its default backoff, and then rests for up to 25 s.
Until it tries again, every answer that `etg` gets is the same in both runs. The second needs its trace to be held for that long, so the first waits too. The 37 s are a bound for any jitter, and not the least that would do for these two outages.

The mark is needed if that span is an error, and the rest of its trace was in the gap. Only its host's clock tells it from a prompt error of a whole trace, and a clock that is 45 s ahead makes the two the same.

So this is the price of an undeclared producer. With Kafka or files, `--sender-retry` now promises that producers have retried within that time after an outage, and replaces the backoff.

**Cost.** None.

**Tests.** The command above fails, and its check is unchanged. `delayed::a_quick_restart_soon_after_another_…` is a known failure that shows the wait in the simulator: the last trace is output at 91 s, and at 65 s with either restart alone. It does not show the mark.
`delayed::nor_does_it_if_producers_are_declared_to_retry_quickly` is the same script with the declaration, and passes.
