# Why two decoders of our own stay

**The question.** `crates/kafka` has about 950 lines that decode zstd and snappy, beside the libraries that do the usual work. Could each be replaced by its library and a stated limit?

A limit in a receiver is a refusal, which the sender sees. A batch in a topic has been acknowledged already, and cannot be taken out. So a limit there can only stop all output until an operator gives
the batch up, or lose its spans. That is what [bug 42](bugs/42-costly-kafka-batches.md) was. And topics that the released program reads would no longer be read.

| Decoder | It gets | Who writes that | With the library alone |
|---|---|---|---|
| snappy | A piece with over 2 MiB of output | Any client that does not frame its batches, which is nearly all but Java's. One full batch of a Collector, 8,192 spans of 500 bytes, has 4 MB | Input and output are in memory together. A batch of 5 MB took a collector of 64 MiB to 130 MB ([bug 51](bugs/51-densest-requests.md)) |
| zstd | A batch whose window and content both exceed 8 MiB | A producer or a topic with a level of 20 to 22, which Kafka lets users set, and batches of about 1 MB on the wire | The window takes as much memory as the content, up to 128 MiB. A collector of 64 MiB exceeds its budget, or stops |

**Decision.** Both stay. Ordinary users reach the first. Few reach the second, but those would lose either the promise on memory or their output. Tests compare each with its library.
Nothing was measured anew for this entry: the figures are those of the two bugs.
