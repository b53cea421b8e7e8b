# Exporters

**Problem.** People read traces in Jaeger or from a topic, not in our store. The way there must not undo "exactly once",
and a target that is down must not stop the sampling.

Assemblers could have sent their traces themselves. But any number of them may compute one part, which is harmless
only because the store takes the first. So exporters are readers of the store, with a bookmark.

## Where the Kafka exporter keeps its bookmark

These were weighed on paper, and only the last was built.

| Place | Why not |
|---|---|
| The store | It cannot be in Kafka's transaction, so a crash between the two repeats traces |
| A consumer group's offsets | They are transactional and need no topic, but expire after a week without a commit. An exporter back from a long break would start again from the beginning |
| A header of the last record | The topic's retention deletes it, and an idle exporter has nowhere to put it |
| **A compacted topic** | **Chosen.** It costs a second topic |

Reading it back has a trap. A `read_committed` consumer's "end" stops at anyone's open transaction, and our last commit
may lie beyond that. So a term first commits a claim, and reads until it sees it.

## Two exporters

Kafka lets the newest producer of a transactional ID win. If the loser simply restarts, the two fence each other for
ever. We could have told "fenced" from other errors, but an old epoch is also what a timed-out transaction is told. So
**every** failure has one remedy: drop the producer, wait until the bookmarks topic is silent, begin anew. A failure
thus costs 5 to 7.5 s even with no rival. Each term that commits nothing doubles that, since a transaction longer than
the takeover time would else never finish.

The same remedy settles a commit of unknown outcome. The test puts a proxy before the broker that swallows the commit's
request, or its reply, until the exporter starts afresh.

## What is too large

A trace is cut between spans, so that each piece is a request that any consumer can forward. A span that fits no record
is cut into bytes. We also thought of a record that points into the store, but the consumer would need access to the
store, and retention could delete what it points to.

## What a receiver rejects

The specification forbids sending a rejected request again. Stopping there would let one bad span hold back every later
trace, in the middle of an incident. Dropping the request would lose thousands of good traces with it. So it is halved
until one trace is left, which is noted in the store. Answers that are about us rather than the spans, such as 401, stop
the exporter: going on would reject everything.

## Wrong guesses

- We took the first failed delivery for the cause. After "too large", librdkafka purges its queue and may report the
  purge first. The exporter then stood by in vain, twice as long each time: a test of 30 s took 225.
- We thought that reading a giant trace in pieces bounded memory well enough. A trace of 200 MB took 155 MB, most of it
  for the store's pages of 32 MiB, packed and unpacked. Pages now have 16 MiB at most.

Not done: gzip and several requests at once for OTLP, so one exporter sends at most 4 MB a round trip.
