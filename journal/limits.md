# The full list of limits

This is the fine print of [the guarantees](../docs/guarantees.md), and is kept up to date. [The reasons for the limits](reasons-for-the-limits.md) has the argument for each. The exact rules are beside the code, for [missing spans](../crates/hold/README.md), [senders](../crates/senders/README.md) and [alerts](../crates/query/README.md#limits-of-the-alerts).
As in the flags, the **reach** is the [quiet period](../docs/how-it-works.md#when-a-trace-is-output), and the **hold** is the maximum wait for a missing span. The **patience** is `--sender-patience`.

## What no design can fix

To `etg`, most of these cases look exactly like another, in which waiting would be wrong.

| If | Then |
|---|---|
| A caller, a consumer or a peer that replies has sent no span for a day, or only in healthy traces that the sample missed | The first traces whose span comes after all, but late, lack it. They say so |
| A span comes in very few healthy traces and in no failing one, and its service and name are common elsewhere | `etg` can learn that it never comes. If it then comes over a reach late, traces lack it and say "No span from …" without a mark, until the first late record. The same goes if its only healthy trace was under way when the saved tables were damaged ([85](bugs/85-excused-after-a-crash.md)) |
| A host's clock is behind by more than the lookback, or a receiver's is ahead | Its spans look delayed, or its fault looks recent. Whole traces can be marked `delivered_late`, `began_before_lookback`, `lookback_shortened` or `receiver_outage`. Set those clocks ([62](bugs/62-needless-marks.md)) |
| A long span enters while senders catch up after a stop of the intake | It may have ended before the stop, so its trace can get `began_before_lookback` beside `receiver_outage` |
| The saved tables are damaged, the streams' old records are gone, and some clock is ahead | Only times then show whether a trace began before the lookback. So whole traces are marked, until the lost postings would have expired ([1105](bugs/1105-part-differs-after-a-stall.md)) |
| Retention deletes windows that a share of an export has not read | The traces' IDs are gone, so the share names an upper bound, which includes the traces of the other shares ([1242](bugs/1242-false-loss-after-raising-shares.md)) |
| With a reach in lines, an old file is put back with new times under the name of a later one, and its first span is no older than the open file's or the stream has no live file | It passes for a later file, and is read. Keep the times, as `gunzip` and `cp -p` do ([FE1](bugs/fe1-rotations-that-count-upwards.md)) |
| Attempts of a call have no client spans, and the first one's server span outlasts the whole call | It passes for the last. A further attempt is not awaited, and there is no mark |
| A call timed out long after its only server span had failed, or had taken over a tenth of the time | The trace waits for the hold, and is marked for a further attempt that may be missing |
| One span covers an attempt that timed out and a last one that could not connect, and tells only of the last | The first attempt's server span is not awaited, and there is no mark |
| A gateway without spans answers for a peer that usually sends them, as with a 429 or a 503 | The trace is marked. Such traces also wait for the hold, until ten have done so in vain |
| A call fails within 10 ms, with no status and no word of a connection | It passes for one that was never sent. The server span is not awaited, and the trace says "No span from …" without a mark |
| A server span succeeds at once, but its reply is lost and a further attempt times out | It passes for a call that lost its time on the way. That attempt is not awaited, and there is no mark |
| A peer sends its span for under three quarters of the calls | A lost span looks like one that was never made, so the trace says "No span from …" without a mark. Under a quarter, a late one is not awaited either |
| A server without spans is called by its address, and [alike calls](../crates/hold/README.md#which-spans-are-alike) usually reach pods that send spans | It passes for a pod whose spans are lost, so its traces are marked. Name its address in `--silent-peer`, or set `peer.service` |
| One server span without its parent begins during a call to a peer that sends no spans | That peer passes for a proxy with one traced route. For a day, its timeouts wait for the hold and are marked. Name it in `--silent-peer` |
| A message has one consumer, and its queue has had two within a day | The trace waits for the hold, and is marked |
| A plain server span answers a POST beneath a producer's span | It may be the worker or a schema registry. Such traces are marked `not_awaited` until ten have had no other consumer. Once one has, the real consumer is awaited |
| A worker's plain server span answers a GET beneath a producer's span | It passes for a schema registry. The first ten such traces wait for a consumer and are marked. The worker is awaited as the GET's server span |
| A server span without its parent begins during a call to a silent peer, and during another call that has its server span | Its parent is not awaited. The trace is marked, unless that peer is known as a proxy and the endpoint has had no parent |
| A root is written again more than `--sender-patience` after its trace's other spans have left the lookback, and the trace then fails | It looks like a prompt root on a slow clock, so the trace has no mark. Declare a longer patience |
| A rewind finds that a stream has lost over 40 minutes of its end, and new spans there have ended before the latest counted one | They look like the old spans, so span metrics skip them |
| While no cluster runs, a file is made and then renamed to something that neither matches nor [looks rotated](../crates/source/README.md#files-that-rotate) | It looks like any other program's file, and is not read |
| A file gains lines and is then deleted, or truncated without a copy, before any node has seen them | They are gone. The traces nearby are marked if the file was truncated, compressed or still needed |
| A sender drops spans | They are gone. `etg` can only mark the traces of that time |
| A sender cannot connect to a healthy receiver | It is not waited for, unless it is a steady [forwarder](../crates/senders/README.md#forwarders) that has just lost its connection |
| A sender is cut off before a proxy, or is paused and cannot be [pinged](../crates/senders/README.md#forwarders) | Its connection looks idle, so traces wait only once it delivers late |
| Two forwarders on HTTP/1 share an address and their resources, and one is cut off as their receiver restarts | It looks like [one Collector that now has fewer connections](bugs/fe3-steady-sender-does-not-reconnect.md#collectors-that-share-an-address). Traces do not wait, and have no mark |
| A sender has a queue, exports of few spans and few requests in flight, and its oldest spans are about as old as usual | It looks like [traffic that has thinned out](waits-without-a-fault.md#a-queue-that-looks-like-thin-traffic). No span is then over 1.5 s later than its SDK's timer can make it |
| A sender that is no steady forwarder cannot leave its failed receiver, or is still backing off when that is back, while another receiver accepts | It looks like a sender that was lost with that machine. Traces that have no span from it yet and no missing span do not wait for it, and are marked |
| A Collector with few requests fails several times at a lost receiver, and outlasts the default wait | Until its retry comes, it looks like one that has moved at once. Its traces can be partial, and are marked. Declare a longer `--failover` |
| A steady Collector vanishes without closing its connections | It looks like one that is cut off, so [all traces wait once and are marked](../crates/senders/README.md#steady-senders) |
| A queue keeps its length for a minute, and is not a forwarder's that has grown gradually. Or a sender is new to a receiver and its clock is ahead by as much as its queue is long | It looks like a prompt sender with another clock. Traces do not wait for that part of the queue, and have no mark |
| Senders start before the store is made | They look like a replay of old spans, so the first traces do not wait for their retries |
| Strangers flood a receiver with connections | A sender's new connection may not get in, or be closed if it needs over 70 ms to answer. Traces wait as for a refusal, and are marked. They do not wait if it was closed without showing its credentials within 250 ms |
| A receiver without credentials is short of memory, and breaks off both a paused upload and its retry | That sender's traces can be partial and unmarked. Requiring a token prevents it |
| A stream's outage falls between two polls, which are 0.4 to 0.8 s apart | It is not waited for |
| At over 10,000 spans a second, a sender's clock is ahead of those of all nodes and of most senders | Its spans count as [delayed](../docs/guarantees.md#spans-that-arrive-early-or-late) only once they are late by that much more |
| A hypervisor freezes all machines of `etg` with their clocks | Senders get no time for their retries |
| Another program deletes the log's newest segments within about half a second, or together with the receivers' reports. In a bucket that time is up to 3.5 s, if their receiver and the leader both die before a plan lists them | The loss may go unreported. If a delayed write lands in that hole, the work can halt until `etg accept-gap --window`, as its message says |
| A span is delayed beyond the patience and a lookback, and retention has deleted its trace | It looks like a span of a new trace, and is dropped unless it has an error. On a disk that stays full that happens sooner, with a warning |
| A Kafka producer uses only brokers that joined after all others lost the controller | It is not waited for, unless `--streams` lists them |
| A span line runs into the next, as its writer died within it or ended it with a carriage return alone | Both are one valid line, since tags may hold any byte. The second line's error is lost, or goes to the first line's trace. The status warns and the traces nearby are marked, unless the line was torn within its trace ID. Have each writer begin with a newline |
| A space follows `error=1` at the end of a line | That tag has another value, and is no error. The status warns, and `--error-rule error=1` matches it |
| Policies are changed under a reach in lines | They also judge the traces that are in the streams but not output yet, as nothing says when those were written |
| Under a reach in lines, Kafka has deleted uneven amounts of the partitions, or old rotated files are gone | The streams are [aligned](../crates/kafka/README.md) by a sample of the traces. Traces that use more of the reach than any in that sample can lack spans, without a mark |
| An exporter is gone for good | It looks like one that is paused, so retention waits until the disk is full and receivers refuse. `etg status` names it, and the command that lets retention pass. `--forget-exporters-after` does that for you, at the price of that exporter's traces |
| A trace is left out, and then turns slow or fails | By its `tracestate` it counts nearly twice: the traces that stood for it were exported already. [Span metrics](../crates/metrics/README.md) count it once |
| The topic of an export gains partitions | A key then has another partition, so a late record may not follow its trace. The exporter's next session warns |
| A consumer of an export reads uncommitted records, as the Collector's `kafka` receiver does | It gets some traces twice after an exporter's crash. Export by OTLP instead |
| The reader of `etg cat --checkpoint` is killed | What it had in its own buffer or in a second pipe counts as delivered. Except on Linux, so does what was in the first pipe |

## Limits by choice

| If | Then |
|---|---|
| A span entered over a lookback before its trace's first error, or a healthy span both ends and enters over a lookback after the rest | It is not found |
| A span is sent again in another batch | Span metrics count it twice. Traces have it once |
| A shard's part of a limit on a rate is about one trace a second or less | Traffic at 80% of the limit is thinned by 2%, and by up to 14% at a third of a trace a second. The thresholds allow for that |
| A trace's only reason to be kept by some policies lies over a hold and a reach outside the time in which they applied | Those policies do not keep it |
| Exporters under one `--name` differ only by their port | They count as copies for one backend |
| The sample has confirmed that a span never comes, as with a browser | Traces say "No span from …", and get no mark |
| Nothing is declared, and a sender first tries a lost receiver after ten minutes | It is not waited for |
| A sender is stuck at a failed receiver | Traces without a span from it or a missing span wait only 20 s. Its own wait only 25 s if it reaches another receiver by then, and no request is later than one retry explains. They are marked |
| A sender that is not [steady](../crates/senders/README.md#steady-senders) is cut off from a healthy receiver | Only traces with a span from it, or a missing span, wait |
| A steady sender's machine dies, and no receiver with it | It looks cut off. All traces wait once for two minutes, or 35 s with `--failover 10s`, and are marked for ten. Put a Collector or a proxy in front of senders that often vanish, such as phones |
| All clients of the only receiver vanish without closing their connections | Output stops until a request is accepted or the patience is over. A second receiver prevents that |
| An outage of files or Kafka ended before the store's first start, or before a start that left no write and no node | It is not waited for. With `--stream-names`, a file that is missing at that start counts as an outage only from then on |
| A Kafka producer hangs at a silent broker | It is waited for until 60 s after Kafka has dropped that broker. For a longer timeout, declare the excess and the producer's backoff as `--sender-retry`. A first write to that broker after then, by old metadata, is not waited for. A start waits 60 s for any dropped broker that is silent, so unregister those that are gone for good. Before Kafka 4.0, a start knows only of the dropped brokers that `--streams` names, so name them all |
| A Kafka producer hangs at a deposed leader | It is waited for only if collectors can reach that broker, and for at most five minutes after its last record there. The traces until then are marked |
