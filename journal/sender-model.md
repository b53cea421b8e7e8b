# One model of the senders

## The problem

A receiver's fault costs whatever its senders do next, which `etg` cannot see. Each bug had added a rule for one more thing that a sender might do. At c4ec0c4, seven passes changed one list of outages in a fixed
order, and each kept part of the model to itself. That had three consequences.

- **Cases fell between the passes.** A refusal by a receiver that stayed ready prolonged nothing, so 783 of 63,147 traces were partial at 2M spans/s ([bug 420](bugs/420-refused-again.md)). Five minutes were built in at six places ([bug 421](bugs/421-five-minutes.md)).
- **Nothing could be declared**, since a wait could not be taken back once it was in the list. One lost pod made all traces late and marked for ten minutes.
- **A wait held the watermark back.** The page showed nothing just when somebody was paged, and a backlog followed.

## The option that was not taken: wait only for traces that a fault visibly touches

This was measured with 16 real receivers behind a balancer of connections, 128 senders with a Collector's backoff, and 3,600 failing traces in six minutes. Late means over 10 s. Touched means partial, or in a retried request.

| Scenario at c4ec0c4 | Late | Marked | Touched | Longest wait |
|---|---|---|---|---|
| No fault | 1.8% | 0 | 0 | 12.5 s |
| A kill every 2 minutes, new address | 100% | 100% | 0 | 52.6 s |
| A kill every 2 minutes, same address | 27.8% | 0 | 0.03% | 28.1 s |
| A machine lost every 2 minutes | 100% | 100% | 2.5% | 52.5 s |
| Rolling restart behind the balancer | 1.6% | 0 | 0 | 12.0 s |
| Rolling restart, DNS 30 s behind | 75.4% | 75.3% | 0.19% | 202 s |

Other rules were then modelled on two captures, spread over 4,000 instances and 64 receivers, of which one is lost every two minutes. Worse means partial where the global wait gives the whole trace.

| Rule | Balancer of connections, 1.6M traces: late, marked | Worse | Balancer of requests, 1.6M: late, marked | Worse |
|---|---|---|---|---|
| The global wait | 98.5%, 98.5% | 0 | 98.5%, 98.5% | 0 |
| All wait 20 s, and no ten minutes follow | 17.9%, 29.1% | 1 | 18.0%, 29.1% | 0 |
| Open ends alone | 0.02%, 0.02% | 26 | 0.03%, 0.03% | 80 |
| By resource, until it is heard again | 0.2%, 2.1% | 21 | 0.3%, 13.9% | 77 |
| By connection | 1.9%, 2.4% | 4 | 18.3%, 29.1% | 0 |
| Quick retries are declared and true (0.4M traces) | 0.01%, 0.01% | 0 | 0.01%, 0.01% | 0 |

Scoping by connection is tempting, but made 6 traces in 3.6 million partial that were whole, and 156 in 400,000 where no call announces its other end. A fault may cost time but never an answer. So evidence only ever adds a wait,
and what shortens one is a declaration, which had the best figures anyway.

## The design

Plans record **faults** as facts. `SenderModel` derives the **outages** from all of them at each cut, in the order of their starts. `senders/src/model.rs` is the only place that knows what a sender does.

- **Plans also carry the derived outages.** Deriving them in the assemblers would save bytes, but every later change to the model would change the digests of old windows, which could then not be repaired.
- **A fault that is long over is kept only as its outages.** That bounds the list. A plan of version 10 is the same case, so it needs no conversion.
- **The seven kinds of outage remain**, as the effects that the table knows, since old windows depend on them. The hope for less code was not met: with facts, declarations and refusals, these files have grown from 1,802 lines to 2,447, and to about 2,550 with bugs 301, 650 and 651. A later reading found only about 40 lines to save. Stored plans need every kind, and nearly every special case is the fix of a bug that has a test. So the model stays at about 2,500 lines.
- **Refusals chain by count and by time.** The rest after a refusal grows only if a Collector can have failed that often in that time. Refusals that are over 7.5 s apart chain only if their requests may have had the same size.
  Without that, one refusal every 13 s would hold all output for the whole patience.
- **`--failover 10s` waits 23.5 s.** A Collector that is refused at once three times within 10 s, and then takes its longest rest, needs 26.9 s. With the reach and a change of leader that would pass 35 s. The wait covers any two failures, and most thirds. Those traces are marked in any case.
- **`--sender-retry` is added to every trace for as long as the receiver is away**, unless a failover ends that. Waiting only once would leave a quiet sender's retry beyond the reach, without a mark.
- **The lookback is kept for the patience beside any failed receiver that has had a sender.** A busy neighbour shows nothing about a sender that knows one address. The log's budget still bounds that.

## Waiting in rows

Blocks are owned after the plain reach, and `Row::decide` asks for the deadline. A plan says which range of times has become settled, and the rows whose last span lies in it are woken. Waits of under 2 s still hold the watermark,
as a busy machine has many, and each would examine every trace twice. The lookback counts from the first unsettled block, as before.

The rows are saved with their spans, so they keep the log only while it is within its budget. They still pin the plans since their errors, from which a takeover makes them again. In a simulation with a bucket of 30 ms and two failing traces a second,
a row had waited for 31 minutes when the leader was killed. Other traces then waited up to 11.6 s. Unpinning the rows alone would not end that: beside a stuck sender, the lookback needs the same plans.

## What real processes showed

One run each, with development builds on a machine whose load was 50 to 200. The names are those of `lab/checks`.

| Case | Traces | Result |
|---|---|---|
| `losses/overload.py requests=8`: four real Collectors offer twice what the bucket takes, for a minute | 1,734 | None partial. Up to 135 s, and prompt from 21 s after they had caught up |
| The same with `requests=3`, in which 197 tries were repeated | 917 | None partial. Up to 196 s, and prompt at once afterwards |
| `declared-failover-zone`: a third of all nodes is silent, with the leader | 1,738 | Whole. Up to 31.3 s, and none late or marked after a minute |
| `declared-failover-replaced`: 17 receivers are replaced at new addresses | 1,495 | Whole and unmarked. Up to 8.6 s |
| `declared-retry-kill`, `-pause` and `-zone`, with `--sender-retry 6s` | 6,664 | Whole and unmarked. Up to 14.2 s |

All five were run again, on a build from just before 87f33460. They held, with longest waits of 130 s, 189 s, 32.1 s, 9.7 s and 14.5 s. Only `declared-retry-pause` was left out.

The overload is of the bucket's bandwidth, at 1 MB/s. An overload of the receivers' CPU was not run.

## Wrong guesses

- An overload that no planner had seen was taken for a failure, which a declaration covers. An independent reading found that. It also found that refusals in the first 2 s after a long failure counted as part of it ([650](bugs/650-refusals-just-after-a-failure.md)). Both came from guessing in the planner what only the receiver knows.
- Refusals that a receiver reports after a silence were dated to that report, and made traces wait 42 s. They are part of its failure, whose wait allows for them.
- A refusal was chained to the absence of a receiver that had never started, which cost 36 s.
