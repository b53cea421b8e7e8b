# NI3. One sender's own lag delays every trace

**Status:** open

**Found by** an independent check of the fix of IN2.

**How it showed.** A busy forwarder's own source fell 30 s behind, and all traces waited 37 s. A gateway for hosts with differing clocks caused waits of 14 s. Four slow replays held time back until a log of 30 MB was full.

**Cause.** A sender counts as throttled if it has a request open for half of the time, as every busy one has on a bucket. Its debt then explains any growth of its lag (`receive/src/sender_queues/track.rs`).

**Options,** judged by reading alone.

| Option | Why not |
|---|---|
| The debt grows only as the lag does | The forwarder's lag does grow while it is busy |
| The debt grows only while each request follows an answer at once | A Collector behind a balancer of requests, or over 50 ms away, does not look so. Its traces would be cut again, as in IN2 |
| Only a lag that began near a right clock counts | An overloaded Collector whose hosts' clocks are wrong would have its traces cut |
