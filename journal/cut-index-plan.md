# Rebuilding the engine as cut, index, plan

**Problem.** The first engine never gave a wrong answer in an outside check, but it stalled. [Black-box tests](stalls.md)
showed a producer with back-to-back Kafka transactions stopping all output, 41 MB of chosen trace IDs wedging a store, an idle
topic halting the cluster, and a backlog being fetched many times over.

The stalls had one cause. That planner learned where a stream ended *by having it scanned*, which suits files and a reach in
lines. With a reach in time it also needed to know when spans had entered, even while scans were behind or blocked. So it
had acquired a second way of watching the streams, a table of which collector held each block, rules for handing both to the
next planner, and a period of grace for backlogs. Each fix added a special case to the same mechanism.

**Decision.** Asking where the streams end is separated from reading them. [ARCHITECTURE.md](../ARCHITECTURE.md) describes the
result, and [the measurements](engine-measurements.md) compare it with commit 04489a2. This entry has the choices within
that design. Where an option has no number, it was rejected by reasoning and was not built.

## Where a Kafka partition ends

| Option | Consequence |
|---|---|
| The last stable offset | It stands still while a transaction is open. A span behind that transaction has entered the stream but is in no cut, so such a cut proves nothing, and the first engine discarded it. With back-to-back transactions, no cut was ever usable. |
| **The high watermark** | Every cut is usable. Indexing up to it waits for the transactions that were open at that moment, and for no later ones. |

An open transaction is therefore a delay in indexing, and not an outage.

## Where the IDs of error traces are kept

| Option | Consequence |
|---|---|
| In the collectors, as before | Each shard needs a round of calls before it can pull. A block that is read again must be indexed under the rules that were in force at the time. A lost collector's blocks must be read again just to learn their errors. |
| **In the plans** | One round of calls less. Collectors need no rules to read a block again, so settings can belong to a range of cuts. `etg show` can find a waiting error with no cluster running. |

The price is up to 25 bytes in a plan for each error span, and the leader's memory for them. That memory is bounded: a block
is given an allowance for its errors, and a collector that needs more says so and is asked again when there is room.

## A window with more error IDs than fit in memory

The first engine kept a shard's IDs in a set, and chose the number of shards so that the set would fit. Producers choose the
IDs, so they could aim all of them at one shard, and the plan that said so was immutable.

Keying the shard's hash with a secret prevents the aiming, but leaves a plan whose feasibility depends on the memory of
whichever assembler comes later. So the set was removed as well. Evidence about a trace now goes through the same external
sort as its spans, and a Bloom filter of fixed size selects what to pull. An overfull filter pulls too much, which costs time
and changes no answer.

## Whether cuts are stored

They are not. Each block records the two times between which it entered, which is all that a later window needs. A new planner
loses the cuts that were not yet indexed, and treats those spans as having entered at its own first cut. That can only make
it wait longer and look back further.

## A backlog that is larger than the collectors' indexes

A backlog that built up while no planner ran lies within one cut. It therefore stays within the lookback of every window for
the next half minute, and each of them would read all of it again. Such a window now waits until it can leave at least half
of what it reads behind for good, which keeps the total in proportion to the backlog.

## Telling a slow node from a slow broker

The first engine suspected whichever node was late. When a broker died, every collector was late, so all became suspects and
the leader changed. Now the caller probes a late node, and blames it only if the probe goes unanswered too. For the same
reason, leadership is no longer handed back to an assembler that returns: each change costs a second, and gains nothing.

## Traces that are whole while a stream is stalled

With a reach in lines, a trace is provably whole once every stream is a reach past its *first* span. The window rule goes by
its first *error*, which may be up to a reach later, so a stalled stream held back a few provable traces. When the watermark
has been slow for a second, a window now also outputs those traces, and records how far it has done so. Later windows recognise
them from the same two positions. This took three more bits of evidence for each trace, and no state. It is not done with a
lookback, where a trace's first span proves nothing.

## What was given up

- The log no longer names a reach that would have covered the late spans. Working that out needed the time of every span.
- Slow streams make many small blocks, because a block ends at each cut.
- The engine is not smaller: see [its size](engine-size.md).

## Wrong guesses

- **Removing the special cases would shrink the code.** The planner did shrink. Bounded memory at any size, an async Kafka
  client with OAuth, and longer explanations took more than it saved.
- **Each outage should extend the wait by a reach.** Then outages that recur within a reach of each other stop the output for
  ever, which is the stall that we set out to remove. Only an outage that begins within a span's original reach extends it.
- **A late answer about the streams' ends is an outage.** A leader that cannot reach its collectors knows nothing about the
  streams. An outage is recorded only when a collector reports that its source is what keeps it waiting.
