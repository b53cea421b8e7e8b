# VS3. Six seeds that had failed without a known cause

**Status:** open

**Found by** the simulator. None of them loses or doubles a span, or leaves a trace partial. Five are frozen as known failures.

| Seed | Cause | Frozen as |
|---|---|---|
| 1285077412110 | [SD7](sd7-short-server-span-leaves-a-timeout-open.md). A timeout of 301 ms has one server span of 100 ms | `success_in_a_third_of_a_timeout_leaves_it_open` |
| 3036000073332 | [105](105-calm-traffic-stops-a-small-log.md). A log of 400 kB is full after 27 s, and the first fault comes at 75 s | `calm_traffic_with_policies_stops_a_small_log` |
| 1409091870136 | Senders and nodes are paused for 220 s. The plans then have a queue that grows for 80 s, although no sender has one. Why the receivers report it is not traced | `pause_of_everything_feigns_a_queue` |
| 3409000073235 | The only fault is a balanced drain. Spans are 0.5 to 12 s old as they enter, and the plans have queues of 2 to 10 s all through the run. One delays the end of a hold by 4 s | `lagging_spans_feign_a_queue_after_a_drain` |
| 6000472356 | All receivers begin to drain at 3.3 s, and are back at 13.3 and 21.5 s. The drain counts as an outage, although the trace's requests were acknowledged at once in it. Each stop then assumes a backoff since 3.3 s, and the trace leaves at 73 s | `all_receivers_drain_and_return_one_by_one` |

The sixth, 3449077412149, had not ended within five minutes. At 1c7037c8 it passes.

Fresh seeds at that commit showed two more. By their logs, 2169071300070 is bug 105 with a log of 64 kB, and 239071300099 is [154](154-no-sender-is-left.md).

**Not traced.** The seed 469007307459 breaks `the_log_is_trimmed`. Two scripts with a hold of 300 ms or none and no lookback have marked a whole trace `hold_expired`. These have no test.
