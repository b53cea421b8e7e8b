# The bucket is for durability, and calls are for news

## The problem

Three quarters of what a receiver cost in requests were reports and listings. Each acknowledgement waited for a listing of all floors, and each cut for the slowest of one listing for each slot.
A receiver's first write measured every slot, so 200 that started together made 40,000 listings at once. And a report that a cut finds in the bucket can confirm only the cut before, which adds 0.4 s to every trace.

## How a call travels

| Option | Verdict |
|---|---|
| gRPC with the nodes' mutual TLS, on a new port | Not built. That certificate opens every stream, and receivers, which face the senders, are not given it |
| The port for OTLP | Not built. It has the senders' credentials and limits, and the collector would count as a sender |
| Signed datagrams | Not built. They would be cheapest, but need a new port and their own retries |
| **Signed HTTP requests on the port for metrics** | Chosen. Load balancers reach that port already, so there is no new flag or port |

A receiver cannot know that its answer has arrived, so each question names the last answer that did. That needs the same collector for each cut, so the queries of a log no longer take turns.

## How a cut learns of a new receiver

| Option | Verdict |
|---|---|
| A listing for each cut | $33 a month, and it grows with the receivers |
| A numbered series of registrations | 512 receivers would take 512 rounds to get a number each |
| One object that is overwritten | A retry that lands late puts an old value back, and hides a newer change |
| **A numbered series of empty objects, where losing the race counts as winning** | Chosen. `log/src/bell.rs` has the argument |

## What follows a write

| Option | Verdict |
|---|---|
| Nothing, under a lease | One round trip, but a frozen virtual machine would lose acknowledged spans |
| A read of the slot's next claim | Claims could never be deleted, and every listing of the floors would grow with each restart |
| **A read of the own claim, and of its revocation** | Chosen. Revocations are never listed, so they can stay. It takes 45 ms and costs a seventh of the listing |

The first guess was that a valid claim is enough. It is not: an earlier holder may still write the next number, and that can be read and trimmed. So the first segment under a claim is still checked against the floors.

## Numbers

These are single runs of `etg-lab bench` with three receivers, against 8895fbfb at the same time, on a machine that was overloaded with other work. The new build also had other changes to the assemblers.

| `target-sale --rate 600000`, in dollars a month | Before | After |
|---|---|---|
| Reports | 152 | 11 |
| The check after each write | 161 | 27 |
| Cuts | 195 | 3 |
| Segments | 145 | 170 |

All requests of `target-idle` went from $233 to $56 a month, of which the receivers and the cuts have $24. The aim for those was $10. A receiver still writes a report every 3.5 s, for $3.70 a month, because
only a write shows within 5 s that it can no longer write.

`every_cut_has_all_that_was_acknowledged_before_it` simulates receivers that take each other's slots, lost answers, hedged copies that land up to 12 s late, and trimming at once. It passed 1,500 seeds.

In `target-many-nodes`, 512 receivers get their first requests together. One cut then listed all their slots, which counted as an outage, and traces waited 15.7 s. So a first claimant that has written nothing is believed too.
The only run after that change had far too little CPU, and collapsed: 24,409 requests failed, and traces waited 136 s. They were whole and marked. Joins timed out and began again, each with its listings of all reports, which probably fed the overload.

## Joining among many

From slot 16 on, a receiver lists only the names of its own slot until its first segment counts (`log/src/view.rs`). With 25,000 spans/s for 12 s, four collectors and four assemblers, 32 receivers made the cluster send
13,068 requests and 128 made it send 39,537. The longest waits were 8.6 and 8.9 s.

Two runs with 512 receivers on a machine that was overloaded with other work collapsed. In one, the threads of the stand-in bucket ran for 2 s and waited for a core for 41 s. On a quiet machine, [one run kept 10 s](the-wait-until-a-plan.md#on-a-quiet-machine). But they show that an
overloaded bucket gets more load: reports go out on time while earlier ones hang, each is hedged after a second, and each hedge opens a connection. The other run recovered after four minutes, with every trace whole and marked.
Assemblers also had up to 300 open files each, so their connections grow with the square of the nodes.

## Idle and small clusters

Both miss their aims of $20 and $150 a month in requests. These are single runs, with an exporter and the page.

| Dollars a month | `target-idle` | `target-small` |
|---|---|---|
| Segments | | 80 |
| Reports | 11 | 71 |
| The receivers' other requests | 4 | 20 |
| Collectors | 5 | 13 |
| Assemblers | 10 | 75 |
| The exporter and the page | 10 | 49 |

Segments had cost $119, as the notice of each new connection or resource counted as that of a fault and ended the long interval. Most of what is left buys a promise: that an idle receiver notices a lost bucket within 5 s,
that a deleted end shows within half a second, and that a dead reader or leader shows within 20 s. With reports only every 3.5 s, the small cluster would still cost $250.

## What it costs

- An idle receiver notices a lost bucket after 5 s, and not after 2 s.
- A busy receiver still writes two reports a second, for $26 a month, so that a deleted end shows within half a second. The figures above are of a first version that wrote one every 3.5 s, which an independent reading found to weaken that promise. Questions could carry the end that the plans show, and so save most of those reports.
- **The 0.4 s had been slack.** In `senders_stay_paused_while_a_hold_runs_out`, a span was late by more than any node could see, and only that slack had kept its trace whole. So for a minute after a receiver's pause or fault, its answers confirm only the cut before.

## What is left

- While any receiver is silent, which is up to ten minutes after a loss, each cut lists all reports and floors.
- A receiver lists all reports once when it starts, and reads the newest plan. With `--log-size` it also measures every slot.
- A folder is listed as before.
