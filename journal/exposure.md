# Traces wait for their own senders

## The problem

A receiver's fault makes all traces wait, for a bounded time. Two kinds of fault fit that badly. One sender's link can be cut while the receiver is healthy, and waiting for it would let any client that vanishes
hold up all output. And a sender can stay with a failed receiver for an hour. An independent check made partial traces in both ways, the first without a mark ([bug 457](bugs/457-one-senders-link.md)).

So we need to know which traces have a span from that sender. The evidence may only add waits: a model of waiting *only* for such traces left 6 in 3.6 million partial that are whole otherwise.

## The design

1. Each record in the log has its connection. A pull sends that with the record's spans, and a row keeps two 32-bit *routes* for each span: the connection, and the resource at its slot.
2. A receiver writes *notices* into the headers of its segments: a connection has failed, or answers again; a resource has come.
3. The planner folds those into *exposures*, which the plans carry. A row is held while one of its routes has one.

## What was weighed

None of these was built, so they have no measurements.

| Option | Why not |
|---|---|
| Failed connections in the receiver's report | A report is a file's name, with room for about eight. A lost machine can have fifty senders, and the overflow would hold up everyone. Reports are also not replayed for a new leader |
| A Bloom filter of them in the report | It degrades more gently, but a client that vanishes then holds up strangers' traces |
| At a fault, the receiver lists the traces that the connection has carried | It would keep or read again a lookback of keys, and write them twice |
| An index entry for each trace and connection | Up to twice the entries, on the hottest path |
| Resources alone, without connections | The SDKs for Go and Node send no instance ID, so one vanished pod would hold up its whole service |
| Each block lists all its resources | With 10,000 pods behind a balancer of requests, that is most of a plan. A receiver notes each resource once in 10 s, and at most 8,192 in that time |
| Confirming time only once every connection was heard | It would close the gap below, but add about 1 s to every trace's wait |

The first guess was that a resource which is delivered elsewhere always shows that its sender has moved. But instances can share a resource. So for a failed connection, at first only a *new* connection that began with that resource counted.
An independent check then found waits of a whole hold after senders had moved, probably because a sender with many resources begins each request with another. From 5 s on, when the traces are marked anyway, a delivery at another receiver now counts too.
That did not shorten those waits, which had [several other causes](bugs/622-long-waits-for-senders-that-have-moved.md).
For a failed receiver any delivery must count, since a sender that balances by itself keeps its other connections.

## Cost

- The kernel probes each idle connection once a second, where it probed eight.
- A record takes 4 more bytes in its segment, and 9 in a pull. A row has 4 bytes for each route.
- A request costs one lookup in a map for each of its resources.
- A process that exits just before its receiver is lost for good looks like a sender that is stuck. Its traces under way wait for the senders' patience, unless a failover is declared.

## What it does not see

- A cut shows after 1.2 to 1.4 s. One that begins in about the last second of a trace's reach comes too late for it.
- A trace that has no span from the failed sender yet. Its open ends hold it, if it has any.
- A sender behind a proxy: the connection is the proxy's.
- Over 32,768 exposures at once. All traces of that time are marked in place of the rest ([IN8](bugs/in8-only-2048-senders-are-awaited.md)).
- A sender that has failed several times and then moved, if no request shows that within 25 s ([bug 900](bugs/900-sender-fails-again-and-moves.md)).

The simulator's senders can have connections and resources (`Sender::is_connected`), in scripts and in six twists. In the twists each exports every 5 s, so that all limits on waits stay in force.
Quiet senders and a sender's own cut link are only in scripts.
