# Which spans to await

**Problem.** Independent checks of 436a3c48 found wrong answers in plain use, and all came from what is learned about open ends.

| Traffic | Result | Cause |
|---|---|---|
| One call in five goes to a pod whose spans are lost | 294 of 304 traces lacked the cause, and were called complete | Ten failing traces outvoted all healthy ones |
| Work is handed over by SQS or Temporal, or an MCP call times out | 22 of 22 were partial and unmarked | Such a span had no signature, or its code was not known as a timeout |
| A filter drops a parent, a failing call names no peer, or a topic has an ID | 22 of 22 whole traces waited for the hold, for ever | No signature, or a new one for each trace |
| A callee cannot be reached | 475 of 475 waited 60 s and were marked | Every timeout awaited a server span |
| 12,000 pods are called by address | 50 of 50 waited 60 s and were marked | Each address had a verdict, and those beyond the cap became one for all peers |
| A call is retried within one span | [NV1](bugs/nv1-panic-passes-for-a-success.md) to [NV5](bugs/nv5-attempts-behind-a-proxy.md) | Four places judged attempts, each a little differently |

[The limits](../crates/hold/README.md#what-is-learned) have the rules that came of it. Where aims conflict, the order was whole traces, true marks, promptness.

## The mark and the wait are two questions

A peer is *usual* for a day once three quarters of the traces had its span, and that alone decides the mark. The wait ends after ten waits in vain, and one late span brings it back.

- **Letting the sample decide was not enough.** With one of two Collectors stuck, half of the healthy traces lack the span too. So the verdict has to outlast the evidence against it.
- **That exposed a bias.** The sample tallied an answer at once, and a lack only after the hold. For a minute, any peer that ever answered was at 100%, and would now have stayed usual for a day. A call therefore counts as soon as the sample sees it. Its share fades over 256 traces in place of 32, since one batch of answers would otherwise fill it.
- **Waits in vain fill a leaky bucket**, which 32 answers drain by one. With a plain count, a peer that loses one span in a thousand would give up its wait sooner or later, and the next stalled exporter would cost whole traces. Failing traces and the sample have a bucket each, or heavy healthy traffic would hide a failing pod.
- **The sample must be sure.** It misses spans when it thins out, when a pull fails, and when a sampled trace fails and goes to a row. None of those counts as a wait in vain.
- **After a late span, no wait counts for ten minutes.** Otherwise a peer that loses some spans and delays others would be back to not waiting within a second.

The cost is that a gateway which answers for a usual peer has all those traces marked ([NA7](bugs/na7-gateway-answers-for-a-usual-peer.md)), where the marks used to end after ten.

## Every span has a signature

- **Addresses.** Service, kind and name alone would make an uninstrumented server look like the pods that the same code calls. A verdict for each address grows with the pods, and knows nothing of a new pod that fails from its start. So the signature is the calling place, the port and the /16 network. Instrumented and other servers that share all three are judged as one.
- **Parents within a process** are tallied for every span, but get a verdict only once a trace has lacked one. Otherwise each plan would list the name of every span. Tallying only after the first lack was rejected: a crash brings its ten lacks at once, and they would excuse a parent that has always come.
- **Follow-ups.** Any span may hand work over. Its signature is tallied only after such a child has come over a reach late, which the sample sees, or a late record does. For that, a release remembers three childless spans, chosen as if at random, for about 57 bytes. A span's failure is part of the signature, since a handler that fails early hands nothing over.
- **Endpoints** lose their IDs too if a path or a queue is in their name, or a browser's `GET /users/17` would never be learned.
- **Stored verdicts.** A named peer, queue or endpoint has the signature that it had. The two new kinds set the highest 20 bits, since the two bits for the kind were used up. If a plan of version 14 has over 4,096 verdicts on peers, a new leader drops those, as they are addresses that would push others beyond the cap.

On the way, a further bug showed. A library's span counted as answered by its own nested request. If both named a peer without spans, that peer became usual, and every call to it waited for the hold.

## One judge of attempts

`hold/src/attempts.rs` serves children, shared IDs, proxies' spans and spans behind proxies. The search in giant traces had its own copy of the rule, in 21 kinds of clue. A clue is now the span's outline, filed under its ID and its parent's, so that search calls the same functions.

"Never compare clocks for a short failed span" failed an existing test, in which a last attempt fails quickly after an earlier one. So such a span counts if the attempts together last as long as the call, which takes only the callee's clocks.
"Success needs a status" failed another, whose server span follows no convention. So it is demanded only of HTTP and gRPC. A request that waits in a queue beyond the timeout and then fails at once is now held and marked.

A failure to connect is recognised by words, which can be wrong in two ways. A callee may quote its own failure to connect, so the words count only without a reply. And a span may cover several attempts, so any word of reading, or of the whole call's deadline, overrules them.

## Shapes with two readings

Marking every POST beneath a producer was not possible: a delivery by HTTP has the same spans as a call to a schema registry, and [NA4](bugs/na4-plain-worker-is-no-consumer.md) demands that it is unmarked. So such messages have two further signatures. One real consumer shows a registry, and ten traces without any show a worker. Until then the trace is marked.
In a store's first seconds, those ten can come before the first slow consumer does. The traces in between are partial and unmarked.

## Measured

Three real captures were played in real time with `etg-lab replay` and the default settings, so each run begins with nothing learned. Each row is one run on an overloaded machine.
For the third, the judge's JSON decoder needed a filter that adds an empty `descriptionKeys`.

| Capture | Failing traces | Build | Partial at first output | Marked | Held to the limit | Wait p50 | Wait p95 |
|---|---|---|---|---|---|---|---|
| Trial shop | 1,871 | 436a3c48 | 0.64% | 179 | 0.53% | 6.3 s | 6.5 s |
| | | First attempt | 0.43% | 179 | 0.53% | 6.3 s | **60.3 s** |
| | | Now | 0.64% | 179 | 0.53% | 6.2 s | 6.4 s |
| Demo | 1,258 | 436a3c48 | 1.59% | 735 | 27.4%, and 29.3% in another run | 6.4 s | 60.4 s |
| | | Now | 1.19% | 736 | 29.7% | 6.5 s | 60.4 s |
| Polyglot | 3,235 | 436a3c48 | 2.19% | 173 | 5.35% | 6.4 s | 60.1 s |
| | | Now | 2.19% | 170 | 5.07% | 6.4 s | 57.2 s |

So the captures gain little and lose nothing. The demo's holds did not fall as hoped, and what they wait for was not traced.

**The first attempt held most of the shop's failing mails for a minute.** It let failing traces say how often a follow-up comes. Those overstate it, as the follow-up may be the very span that fails. The sample now decides that wherever it has met the signature, and the waits were gone.

| Check | 436a3c48 | Now |
|---|---|---|
| A pod's spans are lost | 294 of 304 partial and unmarked | All 302 marked |
| One of two real Collectors is paused for 90 s | 133 and 163 partial and unmarked | 1,028 partial, all marked |
| A callee cannot be reached | 475 of 475 waited 60 s, marked | 480 waited 6 to 7 s, unmarked |
| 12,000 pods | 50 of 50 waited 60.6 s, marked | 6.7 s, unmarked |
| The case LE1, with nine shapes | All nine wrong | None |

Giving up the wait has a price in the second row: traces from the pause's last half minute leave at once, although their spans would have come within the hold.

## An independent check

It sent other libraries' spans to both programs, 16 failing traces of each shape, with a hold of 25 s.

| Shape | 436a3c48 | With the new rules | What was done |
|---|---|---|---|
| A read timeout as Guzzle's or Connect's `ConnectException`, or as `APIConnectionTimeoutError`. Or "request timed out" and then a timeout while connecting | Whole | **Partial and unmarked** | A bare `ConnectException` now gives way to any word of a timeout, and more words show that a request was sent |
| curl's timeouts while resolving and connecting | Held and marked | The same | They count as failures to connect |
| A filtered parent or a handover, where the span's name has an ID | Held and marked, or partial and unmarked | The same | [Fixed later](#names-with-ids) |
| A server without spans, in the network and on the port of pods that the same code calls by address | Unmarked | Marked | It is in the limits. A pod that loses its spans from its start looks the same |
| A usual peer's 503 whose span is lost | Partial and unmarked | The same | It was [fixed later](bugs/ua1-503-passes-for-a-load-balancer.md). The mark also falls on the answers of a load balancer |

While learning was put off, a slow span's verdict could still end. No verdict that shortens a wait is now adopted then.

## A server without spans beside pods

Calls to such an address are marked, which 436a3c48 did not do, as it had a verdict for each address. No rule can avoid that mark and keep the first promise.

Take two histories in which one place calls pods that send spans, and one more address in their network that has sent none. In the first, that address is a server without spans. In the second it is a pod whose Collector has been stuck since its start, and delivers at a time *T*.
Until *T*, the input is the same, with any mix of healthy and failing calls. So a trace that is released unmarked in the first is released partial and unmarked in the second, and *T* may be as late as any rule is patient.

The same holds for a new peer with a name, which is excused all the same. The difference is the evidence: here the same call has just brought spans from other addresses, and new pods appear all day. The case LE2 sends both histories.

A verdict for only those addresses that have lacked a span was considered, since it would not grow with the pods. But it would not know that an address had sent spans before, so it would also excuse an old pod once its Collector is stuck.

## When there is no room

The verdicts in a plan are capped, and each cap was read for what happens beyond it.

| Beyond the cap | Before | Now |
|---|---|---|
| Usual follow-ups | They shared 4,096 places with all endpoints, and were dropped: partial and unmarked | They share the 8,192 with peers. If some are forgotten, any span without a child marks its trace |
| The verdict for forgotten peers | It was that of the last one merged. If that was `Slow`, traces were partial and unmarked | It is `Usual` or `Lossy`. A peer that is learned again as `Slow` is marked too |
| Calls to all other peers | They waited for the hold for a day | Their waits in vain add up, and ten end the wait |
| Queues and proxies | A crowd of peers could push them out, and then all messages or timeouts waited | Only the most numerous kind is forgotten |
| Excuses | They shared those 4,096 places, and their traces waited for the hold once dropped | They come before other endpoints, and get the room that peers leave |

Lasting waits remain with over 4,096 to 12,288 excuses in use, or with thousands of queues with several groups, or of proxies. To end those, an unknown parent or consumer would have to go unawaited, which costs whole traces.

## Names with IDs

Spans within a process go by their names without IDs. A first attempt at that was taken back, since 28 tests of the simulator failed with it, by waits and by marks.
The simulator names each span by its whole line, so no two had been alike, and without IDs all were. That also meant that no seed exercised what is learned about follow-ups and local parents, and so none showed [FU1](bugs/fu1-late-follow-ups-hold-whole-traces.md).

Simulated names now have symbols for their digits, and so stay unique. Frozen scenarios keep their old names.
The seeds from 435000000000 and 438000000000 on add hundreds of traces whose spans share a name with an ID in it, and one of four habits.

| Habit | The checkers demand |
|---|---|
| A filter drops the parent | The last trace does not wait for the hold |
| A child always comes late | The last trace is whole |
| A child comes late in 40% of the traces | No whole trace is marked |
| A child comes at once in a third, and late in 5% | No trace waits or is marked |
