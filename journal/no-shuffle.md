# Why spans are not shuffled by trace ID

**Problem.** A trace's spans are scattered over all streams, and must meet somewhere. The usual answer, in the
OpenTelemetry Collector, Refinery and Kafka Streams alike, is to send every span to the node that owns its trace ID.

| At the sale's load | Shuffle every span | Leave spans, send IDs |
|---|---|---|
| Bytes between nodes, 1 trace in 200 failing | all of them: 540 MB/s | 0.6% (measured) |
| The same, 1 in 5 | all of them | 21% (measured) |
| CPU for moving them, at about 0.9 CPU-s a GB over gRPC | 0.24 CPU-s a million spans, four times the cost of reading | under 0.01 |
| Connections among 1,024 collectors | a million | collectors times assemblers |
| A dead node held | part of every stream, so all streams are read again | a few blocks of one stream |
| Adding a node | moves open traces, which is where those systems split them | changes who reads the next block |
| One giant trace | fills its owner, whether or not it fails | stays spread out unless it fails |

The shuffle's column is arithmetic; we did not build it. It moves 199 healthy spans for each one that we want, and its
cost for that alone is our whole budget.

It does win in two cases. It needs no second round of messages, and it lets a policy look at the whole trace, such as
"more than 50 spans". Our decisions must be made from one span. When every trace fails we move every byte too, and pay
for the IDs on top.
