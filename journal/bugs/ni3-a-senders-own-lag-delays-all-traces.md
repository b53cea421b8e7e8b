# NI3. One sender's own lag delays every trace

**Status:** partly fixed

**Found by** an independent check of the fix of IN2, and by the benchmarks.

**How it showed.** In four ways, all without a fault:

| Sender | Longest wait, where 8 s are usual |
|---|---|
| A pool of connections for thousands of SDKs, when their traffic stops (`real-sale`, `real-burst`) | 11.1 and 13.7 s |
| A gateway for hosts whose clocks are within 10 s | 14 s |
| A slow replay of day-old spans | 67 s. Four of them filled a log of 30 MB |
| A busy forwarder whose own source falls 30 s behind | 37 s |

**Cause.** A sender counts as throttled if it has a request open for half of the time, as every busy one has. Its debt then explained any growth of its lag (`receive/src/sender_queues/track.rs`).
A record of the sale's requests showed the first row exactly. For 3.5 s after the traffic stopped, the SDKs' timers sent spans whose ends stood still. Then the last calls' spans advanced a little, which made the lag of 3.5 s count as a queue.

**Fix.** The debt is drawn on only once the excess is more than those other reasons explain (`doubt.rs`). That mends the first three rows. A median that moves within the scatter of its hosts' clocks no longer counts as a jump, which had hidden real queues of such gateways.

**What failed.** Taking a sender whose requests come evenly between the batches of answers for one that is not throttled. That [cut traces short](ng1-queues-taken-for-a-senders-own.md), and was undone.

**Cost.** A queue that gets over eight times what it delivers is noticed at 5.5 s and not at 1.5 s, unless the receiver is saturated.

**Not chosen.**

| Option | Why not |
|---|---|
| The debt grows only while each request follows an answer at once | A Collector behind a balancer of requests, or over 50 ms away, does not look so. Its traces would be cut again, as in IN2 |
| Only a lag that began near a right clock counts | An overloaded Collector whose hosts' clocks are wrong would have its traces cut |
| A lag that stands still counts as usual | So does that of a queue that is full |
| A sender that has fewer requests in flight than before has no queue | The rate of requests does not fall when traffic stops, as timers set it |

**What remains.** The forwarder. With 40 requests a second and a lag that grows, it gives a receiver the same arrivals as a third of a blocked Collector's behind a balancer. Waiting is then the side on which traces stay whole.

**Tests.** In `cargo test -p etg-receive sender_queues`: `the_batches_that_sdks_still_hold_…`, `the_scattered_clocks_of_a_gateways_hosts_…` and `a_slow_replay_is_not_awaited_…`. The case NI3 with `how=upstream` is an expected failure.
