# 900. A sender that fails several times and then moves leaves partial traces

**Status:** fixed

**How it showed.** It was the stated cost of [622](622-long-waits-for-senders-that-have-moved.md). A receiver is killed, and a balancer goes on sending a Collector there for 11 to 22 s. Some requests then rest until up to 60 s after the kill. Their traces came out after 20 to 26 s, marked and without those spans.

**Cause.** Any sender that reached another receiver within 25 s was taken to have left at its first retry. The time of that delivery cannot tell the two apart.

**Options.**

| Option | Why, or why not |
|---|---|
| A full backoff for every sender that has moved | It is bug 622 again: up to 64 s after an ordinary failover |
| Ask whether the dead receiver's port refuses or hangs | What a node gets says nothing of what a sender gets through its balancer, and a hang fails twice within 18 s too |
| A notice for each resource whose requests come out of order | It needs no clock, but a gateway's next request has other resources |
| **The age of the requests that arrive elsewhere** | One retry explains 17.5 s. Collectors already know when each record's newest span ended |

**Fix.** Every resource of a failed receiver is exposed for 25 s. If a request from the time of the failure enters elsewhere at an age of 20 s or more, none of its senders counts as having left at once, and each gets its full backoff. A slow clock can only add that wait.
The first limit was 18 s. With real processes a single retry reached that, and traces in `one-back-off` waited 65 s.

**Cost.** With nothing declared, the traces that have a span from the failed receiver wait up to 31 s, where some waited 26 s. A block takes three more bytes in its plan.

**Not covered.** If no retry at all arrives between 20 and 25 s, a later one comes after its trace, which is marked. That takes a failed receiver whose senders had only a few requests in all, or whose clocks are all ahead. c4ec0c4 waited 20 s in every such case.

The case 900 shows that: its sender moves after 7 s, and one request follows after 33 s. Until then the log is that of a sender which has moved with all its requests. A trace of that one, whose last span came a reach before the failure, must be out 29 s after it.
So no rule gives both. It was tried to let no sender count as having left. That broke the 35 s in `senders_that_move_at_their_first_retry_…`, and the case still failed, as a backoff that counts from the move at 7 s ends by 31 s.
[1241](1241-one-receiver-costs-over-35-seconds.md) has how often a late retry goes unannounced.

**Tests.** `senders::traces_wait_for_their_sender_that_fails_repeatedly_and_then_moves`. That of 622 is unchanged.
