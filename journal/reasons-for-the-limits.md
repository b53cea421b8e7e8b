# The reasons for the limits

[The limits](limits.md) and [the guarantees](../docs/guarantees.md) tell users what `etg` does not do. This entry keeps the argument for each, so that nobody spends time on a fix that cannot exist.
Most name two runs with the same input, of which one must be prompt and the other would have to wait.

## What no design can fix

| The limit | Why |
|---|---|
| A span that nothing announces, and that comes more than a reach after all others, can only be a late record | Nothing marks the end of a trace. Until that span comes, its trace looks exactly like one that is over, which must be output within 10 s and never change |
| A trace whose awaited span never comes waits for the hold, until such spans have been seen never to come | A span that will never come looks exactly like a slow one. Releasing the first promptly would cut the second short |
| After a day without any span of a caller, a consumer or a peer that replies, the first traces whose span does come, but late, lack it. They say so | Take ten failing traces without that span, and an eleventh whose reach is over. The input is the same whether the span is never sent, or was lost ten times and is now slow. The first must be prompt, or every trace from a browser would wait |
| So do those whose span had come before, but only in healthy traces that the sample has missed | To find every such span, all calls would have to be matched with all server spans, in memory that grows with the traffic |
| If a receiver's clock is ahead, whole traces are marked `receiver_outage` for that much longer after its fault, up to a lookback | But for the date, that is a run in which the collectors' clocks are behind, and a trace from within the fault was held up on its way |
| A span that is longer than the lookback only by a stop of the intake marks its trace `began_before_lookback` if it enters while senders are catching up | That is, byte for byte, a span that has ended before the stop and has waited in its sender's queue, on a host whose clock is ahead. The first children of that one have left the lookback |
| With a reach in lines, traces wait for a slow or silent stream | Its next line may be a span of theirs, however long that takes |
| With a reach in lines, a store cannot go on once all its plans are lost and the start of a file is freed | Ten freed lines look exactly like ten thousand shorter ones. Such a reach compares the numbers of lines in different files, so nothing says any longer when a trace is whole |
| An outage of a stream that falls between two queries is not waited for | Queries are 0.4 s apart, or up to 0.8 s on a busy machine. Every one gets the answer of a healthy stream, so a span that it has delayed looks exactly like one that has broken the reach. More queries would only move the limit |
| If every machine of `etg` is frozen without its kernel's knowledge, as when a hypervisor pauses it and stops all its clocks, senders outside get no time for their retries | Take a run in which that lasts a minute and a sender backs off, and one without any fault in which that sender has nothing to send. Every clock and every byte that `etg` sees is the same until the retry, and the second run's traces must be out within 10 s. A wall clock that is put forward afterwards looks exactly like one that was behind. A kernel that suspends its machine counts that time, and senders are then waited for |
| If a slot's newest segments are deleted before a report or a plan shows them, or together with those reports, their loss may not be reported | The log and the store are then exactly as if those requests had never come. Any further record of them can be deleted with them |
| A Kafka batch that unpacks to gigabytes delays all traces for as long as it takes to read | Any of its bytes may be a span of theirs, and it cannot be refused once it is in the topic |
| Spans that a sender has dropped are gone | `etg` never saw them. It can only mark the traces of that time |
| A Kafka producer that uses only brokers which have joined since all others lost the controller is not waited for | No broker that a collector knows can name those. Listing them in `--streams` lets it ask them |
| A sender that has no open connection, and cannot open one to a healthy receiver, is not waited for | No packet of it arrives, so it looks exactly like a sender with nothing to send |
| In a flood of strangers, a sender's new connection may be closed if it needs more than some 70 ms to answer, and waits for the TLS handshakes of those before it. If they come faster than the receiver can sign or close them, it may not get in. Traces wait as for a refusal, and are marked | Until it answers, a sender that has begun a handshake looks exactly like a stranger who never will, and each takes a place and a signature. With 66 places and 3,800 of them, either each gets under 0.2 s, or the last waits for over 10 s |
| If connections without credentials fill a receiver, a sender whose new connection is closed with them is not waited for | Until it has shown its credentials it looks exactly like a stranger. It has had 250 ms to show them. To wait for each that has not would let a few idle connections delay all traces for good |
| If a receiver needs no credentials, a sender that pauses in an upload while memory is short is waited for only until its next try. If that is broken off too, its traces can be partial and have no mark. A token ends that | Take a sender whose third try brings a span of a waiting trace, and a stranger who sends the same bytes at the same times, stalls before that span, and never finishes. Until the third try the input is the same, and it names no trace. So a wait or a mark for the first is one for all traces of that time, which the second could renew for ever by stalling |
| While faults follow each other before the retries after the last are over, traces wait for up to the senders' patience | A retry can run into each new fault. No request says which others its sender still holds back |

## Calls, messages and parents that go missing without a mark

In each row, the two cases give `etg` the same spans at the same times until the reach is over, and have the same earlier traces. So a mark for the partial one falls on the whole one too.

| The partial trace | The whole trace | Why neither is marked |
|---|---|---|
| A first attempt's server span outlasts the call, and a second attempt without a client span is running | The call had one attempt | That is the ordinary timeout, so every one would be marked |
| One span covers an attempt that timed out and one that could not connect, and tells of the last | Its only attempt could not connect | A long backoff or a slow name server gives the same length. Marking was tried: 475 of 475 whole traces had it |
| A server span succeeded at once, its reply was lost, and a second attempt is running | The caller lost its time in a queue or in reading the reply | The second needs one fault, and the first needs two |
| A pod dies within 10 ms of a request, and the caller gives no status and no words for that | The caller's circuit breaker or pool has refused the call | The span itself gives no sign that anything was sent |
| A peer sends its span for half of the calls, and this one is lost | This call went to a route or a pod that makes none | Half of that peer's traces would be marked |
| A peer sends its span for under a quarter of the calls, and this one is late | The same | Three quarters of its traces would wait for the hold |
| A queue's first real consumer in a day is slow, and a plain server span has answered the producer's POST | That server span is the worker, as in the ten traces before | Every delivery by HTTP would be marked for good |
| A server span begins during a call to a known proxy, at an endpoint that has never had a parent, and its real parent is late | It lies behind that proxy | Every request through the proxy would be marked for good |
| A caller, a peer or a consumer sends its first span in a day, late | It sends none, like a browser | The trace does say "No span from …" |
| Work is handed over from a kind of span that has never had a late child | Nothing was handed over | That is every span |

A worker's plain server span beneath a GET leaves no trace partial by itself, as it is awaited like any callee. Its first ten whole traces wait in vain: they have the spans of a producer that has asked a schema registry, and whose consumer is slow.

Three limits had no such argument. [A pod's 503](bugs/ua1-503-passes-for-a-load-balancer.md) is now awaited, and so is [the upstream of a proxy that names none](bugs/px1-proxy-without-an-upstream.md). [Groups that only link](bugs/lk1-linking-groups-count-as-one.md) are a known issue.

## Limits by choice

Some limit is forced in each of these cases, but not this one.

| The limit | Why it was chosen |
|---|---|
| A trace that is still growing a lookback after its first error is output and marked, and its further spans are late records | A job looks like an ID that has leaked, so some time must end it. A saved trace could be held for longer, but would keep all plans since its error for a takeover to read |
| Whole traces are marked `delivered_late` if the clock of their error's host, or of their root's, is far behind | That is, byte for byte, an error that was held up for so long. Only a filter of all trace IDs for hours could tell, and would cost more than the lookback's index |
| With OTLP in Kafka, a restart of all collectors soon after another makes traces wait for up to 45 s, and look back to a gap if there is one | The brokers may have been away both times. Assemblers could watch Kafka too, but would need its credentials. Restart collectors a few at a time |
| A log of a fixed size can stop after a fault until an operator acts, and the output with it | Any healthy span in it may belong to an error in a sender's queue, so refusing is forced. Traces that were over before it filled could be released, but the log records no times of entry by which to tell them |
| An outage of files or Kafka is not waited for if it is over before a store's first start, or before a start after which the store took no write and no node is left. With `--stream-names`, a file that is missing then counts only from then on | Nothing shows it. Every new store would have to begin with the longest wait |
| With nothing declared, traces are late and marked for ten minutes after a receiver is lost or stopped and not replaced. A sender that first goes there later is not waited for | A quiet sender may still go there, which no process sees. `--balanced`, `--failover` and `--sender-retry` say that none does |
| A sender that is stuck at a failed receiver is waited for only 20 s by traces without a span from it or an open end, and by all if it reaches another receiver within 25 s. They are marked | Otherwise one lost machine would stop all output for the patience, and each failover would take a minute |
| A sender that is cut off from a healthy receiver is waited for only by the traces that have a span from it, or an open end | It looks exactly like a client that has vanished, as some do all the time. If all traces waited for each, that would break the 10 s although no node has failed |
| A trace that lacks a span which has been seen never to come says so, but has no mark | A mark is possible. But two thirds of some users' traces would have it, and it would then warn of nothing |
| If the only receiver's replies are lost, or all its clients vanish without closing their connections, output stops until a request is accepted or `--sender-patience` is over | A sender that has gone looks like one that is cut off and retrying, and whole traces come first. A second receiver ends that |
| A Kafka producer that hangs at a deposed leader is not waited for if the collectors that query the streams' ends cannot reach that broker, nor for over five minutes after its last record there | The first looks like a dead broker. The second looks like a producer that has moved on, and Kafka's own producers give a record up after two minutes |
| On a bucket, a run without `--follow` ends the store of a following run that it cannot reach, and that has written nothing for 12 s | That run looks dead, and the next must then work unaided. Asking for a flag would stop every job that finishes a store |
