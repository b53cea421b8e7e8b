# Following the senders' progress

## The problem

About 7,500 lines guessed why a sender was late, with a detector for each reason, and each fix for a partial trace made a delay or the reverse. On 436a3c48 these cases still failed:

| Case | What happened |
|---|---|
| [NQ3](bugs/nq3-link-drops-large-packets.md), a wrong MTU | 23 of 704 traces lost acknowledged spans |
| [NG9](bugs/ng9-slow-link-and-scattered-clocks.md), a slow link | 6 of 50 were partial and unmarked |
| [457](bugs/457-one-senders-link.md), a cut before a sender's first span | Partial and unmarked |
| [IN6](bugs/in6-receiver-that-has-never-reported.md), senders start first | 128 of 145 were partial and unmarked |

A model of 400 processes behind 40 Collectors suggested one rule in their place: if delivery was held up from *a* to *b*, no time after *a* is settled until one backoff after *b*.

## The design

Receivers note facts in the log, beside the requests: a connection or a resource is steady, late, silent or reachable again. The leader merges them and records them as faults, from which the existing model derives waits, marks and the log's pin.
[Limits](../crates/senders/README.md#steady-senders) has the thresholds.

The plan had three steps: marks and the pin, then waits, then deleting the detectors. The first two were built together. NG9, IN6 and NQ3 demand whole traces, and a mark is the worse answer to a false alarm: a wait ends with a whole, unmarked trace.
The detectors are still there. To delete them, `SteadySenders::add` must cease to pass over lateness that is *explained*, as that is what they wait for today.

## Where it differs from the model

These were decided by reasoning about real senders, and each has a test. Only the chosen form was built.

| The model | Why not | Instead |
|---|---|---|
| A steady address that pauses is silent | So is every service whose traffic ends, and every load generator. All last traces would wait two minutes | Its connection must also fail to answer probes, or lack a lost packet. A paused Collector is then seen only once it delivers late |
| A request is late if its oldest span is | Phones, retries and tests send old spans among fresh ones | Three requests in a row must advance to newer spans, which were there when the request before was sent |
| The usual age is the least ever seen | A clock that is set back would make its sender late for ever | Older spans than were delivered reset it, and an age that stands still for a minute becomes usual |
| A request that is seen to fail holds all traces | A pod that is killed during an upload would cost two minutes | Only its own traces wait, as before |
| A store's first start is a long outage | The first traces of every new store would take a minute | Only if a span ended between the making of the log and that start, and other spans are fresh |

Facts go through the log and not through the reports, because a report is a file name with no room left, and because a fact is then recorded before any later time counts.

## A queue delays only the release

A receiver that saw a sender's queue confirmed no later time, which stopped pulling and the page too (NR3). Cuts now cover the time that receivers would confirm without queues, and the rest is an outage of the kind `Queue`.
That kind applies after all others, so every trace is released when it was before.

The first idea was to let a trace wait only until the queue has passed its own time. On paper that fails after a full log or a total outage, where the confirmed time has already passed the queue's head.

The backlog of a resource that no longer came first in a request, or of a closed connection, was kept for 15 s after any trouble, and grew all that time. It now expires after 2 s if the track of its group has shown the same queue.

## Results

Each is one run on a busy machine.

| Case | Now |
|---|---|
| NQ3 | All 702 traces are whole |
| NQ4 | All 604 are whole in this run. A receiver that is cut off from all its senders is a fault of its own, after which traces can still be partial and marked |
| NG9 | All 50 are whole |
| 457 | Whole, and marked |
| IN6 | All 144 are whole |
| IN12 | Whole after 86 s, and marked |
| A Collector's request hangs for 30 s | Whole, and marked |
| NR3, NI3 | The output waits 71 s and 37 s. In NR3 the page shows every trace within 8 s, where it took 71 s |
| Pods that come and go, phones, long batches and a replay | No mark, and at most 7 s |
| IN5, 900 | Still partial and marked, as a receiver's failure explains them |

Of 320 fresh seeds, one failed, as it does on 436a3c48 (39073190024). Seeds seldom have a steady sender, as few of their spans have true clocks. The week of ordinary faults and the loss of a zone at the target were not run again.

## Costs

- A steady sender whose machine dies, without a receiver, makes all traces wait once for up to two minutes, or 23.5 s and a reach with `--failover 10s`. They are marked for ten minutes. The log and the postings are kept for the patience, which was not measured at a high rate.
- A forwarder whose own source falls behind by over 5.5 s delays all traces until its lag has stood still for a minute.
- A Collector on HTTP makes the traces of a lost receiver's senders wait 42.5 s in place of 25 s, unless a failover is declared.

## What an independent check found

All of these were new, and each showed on the real program. The waits are those of another service's traces, in one run each.

| Traffic | 436a3c48 | At first | Now |
|---|---|---|---|
| 500 steady SDKs lose 0.3% of their packets | 7 s | 33 s and more, 46 of 48 marked | 9 s, no mark |
| 5,000 steady SDKs are cut off for 2.5 s | 10 s | Not out after 74 s | 16 s, no mark |
| A sender with a slow clock and long pauses was steady, or shares its resource with a steady one | 8 s, if it was steady | 12 s, without an end | 8 s after a minute |

- **One lost probe was a silence**, and every connection is probed each second. Silences that began within 2 s were timed as one, so they soon passed the 5 s of a failure. And any trace was marked that was released while one was open.
  Now each sender has its own start and length, one lost probe ends with its answer, and marks begin after 5 s. To note a silence only at the second probe was rejected on paper: the fact would come after the release of traces that a real cut affects.
- **Senders that plans had no room to list counted as silent for good.** Plans now count them, and the leader remembers who they are.
- **A pause restarted the minute after which an age is usual**, so a sender with pauses stayed late.

One steady SDK that vanishes without closing its connection costs what the design says. The other service's traces waited up to 125 s and 147 of 150 were marked, where 436a3c48 had 8 s and no mark.
With 9,000 senders, plans and parts are 15% larger than there. 400 fresh seeds passed.

One find stayed open until [later](senders-gate.md). A late sender held traces for 3 s after each request, so one whose requests are further apart lets traces through. To wait for its usual gap would make the first minute of every slow clock cost its whole offset, and was not tried.

## Wrong guesses

- The simulator seemed to follow senders, and all its old tests passed. It started the receivers' clock only in scenarios with queues, which the new tests showed by failing.
- To pin the log until some receiver is reached, the time of the last accepted request was first taken from the confirmed time. A queue holds that back, so a drain pinned the log for the patience.
- A late sender's outage first had the queue's added to it, so a forwarder that was 30 s behind cost 73 s. The two now overlap.

## Tests

`cargo test -p etg-receive progress`, `cargo test -p etg-sim --test scripted progress::`, `cargo test -p etg-planner senders::`, `cargo test -p etg --test program one_sender::`, and the cases of 457.
