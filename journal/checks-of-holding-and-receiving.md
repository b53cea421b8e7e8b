# Independent checks of holding and receiving

Two checks were made from outside, by checkers who had the documents and the program but not the source. Each listed the
promises, made its own traffic, recorded what was sent and what came back while nodes failed, and judged that record. The
machine was heavily loaded by other work throughout. Neither check cut the network or the power, and their scripts are not
in this repository.

## The rebuilt engine, and held traces

There were 22 scenarios on files, Kafka and a bucket, with 92M spans, 222,965 error traces, and 354 kills, pauses and stops.
No trace was lost, repeated or changed, and no node exceeded its budget. It found four faults.

| Finding | What was done |
|---|---|
| After retention had deleted a trace, the query API served its late spans as a complete trace. | Fixed: late records by themselves are not found. |
| Whole traces were marked `hold_expired` when their hold ran out while the collectors or the store were paused. | Fixed: if the last span may have come in time, the trace gets its reach. The guarantees had also promised that any fault lengthens a hold. Only an outage of the streams does, and [the wording was corrected](changed-tests.md). |
| Lengthening the lookback marked held traces as having begun before it. | Fixed. The simulator had found this too. |
| While the bucket hung, `etg up` restarted no node for up to 29 s after one had exited cleanly. | Fixed: it asks the store for at most 1 s. The test suite has no test of this. |

## The receiver and its log

There were 18 scenarios, at up to 21,000 spans a second. Through 57 faults, with 5% of requests sent twice, all 10,850 error
traces came out once and whole. It found three faults.

| Finding | What was done |
|---|---|
| **Acknowledged spans were lost after the log's volume had been unmounted for a moment.** A segment was written below the bare mount point. That request was refused, but the receiver went on with the next number, which left a hole in the log. | Fixed: a receiver moves on only once it has seen the segment in the real log. |
| One held trace keeps a full log from draining until its hold ends, so the awaited span is refused too. | Not fixed. [The guide](../crates/store/README.md) states it. |
| One request of 290,000 tiny spans raised all waits from 6 s to 18 s, with collectors of 64MiB. | Not fixed. [The guide](../crates/receive/README.md) states it. |

## Both checks again, after those fixes

A third checker repeated both, unchanged, on commit 00d21f2: 40 scenarios, 95M spans, 269,705 error traces and some 450 faults.
No error trace was lost, repeated or changed, and the five fixes held. Four scenarios still fail.

- Two are the findings above that were not fixed.
- One expects a hold to be lengthened by a fault of the collectors, as the guarantees first said. Its nine traces are marked, and
  completed by late records.
- **One is a real loss, and is open.** With a log of 6 MB and a lookback of 8 s, requests were refused for 63 s. Fifty spans of
  20 traces were acknowledged only after that, beyond the lookback, and are in no output. Nine of those traces have no mark.
  A full log should shorten the lookback instead, or count as an outage and mark the traces near it. The guarantees now state it.

## A fault that the test suite found

On the overloaded machine, the test that a backlog is fetched at most three times failed twice, with 3.5 and 3.8 times. The logs
showed why. The assembler that had the backlog's one large part was silent for a moment, the part was also given to another
assembler, and both then pulled the whole backlog. We first put that down to the load, which was wrong: any busy machine will be
silent at some point in a part that takes minutes. An assembler may now be silent for a quarter of the time that it has already
worked on a part, and the second attempt is withdrawn if the first recovers.
