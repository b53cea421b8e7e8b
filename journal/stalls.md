# The stalls of the first engine, as tests

A review and a trial with real SDKs found ways in which the first engine stopped, halted, or reported that all was well
when it was not. None gave a wrong answer. Before the engine was rebuilt, each was turned into a test with real
processes and real brokers. The tests use only the command line, the metrics and `etg status`, so they hold for any
engine. This entry records how each one failed on the engine of commit 04489a2, on a busy machine with 32 cores.

The tests are in `crates/etg/tests/program`. "Never" means not within their deadline of 180 s.

| Tests | Situation | What the first engine did |
|---|---|---|
| `kafka::transactions` | One producer commits every 2 s | No trace came out in 82 transactions |
| | Two producers overlap, and a third of their transactions abort | No trace came out in 83 transactions |
| | A trace is overdue | `etg status` showed a tick above "Oldest error at most 16 s old" |
| `chosen_ids` | 1.25M IDs in one shard, with a reach in lines or in time | The run never finished |
| | 1M IDs in one shard, with budgets of 64MiB | An assembler took 119 MB |
| `kafka::released` | A silent topic | `etg-needed` never reached its end |
| | A silent topic expires, and the cluster restarts | It halted at the next error |
| | A cluster is paused within a window, which a second one finishes and releases | It halted, in five runs of five |
| `kafka::backlog` | 1.5M spans, two collectors of 64MiB | The topic was fetched 6.3 to 8.9 times |
| | 4M spans | The topic was fetched 27 to 30 times |
| `kafka::broker_loss` | One broker of three is killed | Both standby assemblers began to plan |
| | One broker of three is paused | The same, and up to three of four collectors were avoided |
| `kafka::requests` | A fetch is held up | `/healthz` never answered before the fetch was given up |
| | An idle topic, for 10 s | 280 requests for 4 partitions, and over 12,700 for 256 |
| `wrong_input` | OTLP JSON without `--input` | The verdict was `flowing`, and afterwards `done` |
| `stalled_stream` | Every stream is a reach past a trace's first span, but not past its error | The trace never came out during the stall |

Three tests in these files passed from the start. They guard against a fix that goes too far or loses what worked: a
few malformed lines leave the verdict good, 1.25M ordinary IDs stay within 64MiB, and a paused cluster survives a
deletion while traffic goes on.

A test that fails early says nothing about its later steps. So most of them were also run once with the trigger taken
out (ordinary IDs, a producer that stops, no deletion, no broker lost), to see that they can pass.

## The paused cluster

The trial saw this halt in two runs of four, and guessed at a planner that lagged. The obvious test pauses one cluster
while another goes on with live traffic, and it passed: a planner that meets a deletion first looks for a newer plan in
the store, finds one, and starts again from there.

The halt needs the paused planner to own the *newest* plan. The second cluster writes that window's output, which
releases its records, but on a silent topic it plans nothing more. The first cluster wakes, fetches the deleted records
for a window that it still takes to be unfinished, finds no newer plan, and reports a loss. So a newer plan is the wrong
thing to look for. What matters is whether the store still needs the records.

## Benchmarks

Speed is not asserted in tests. These scenarios measure it, and check every answer:

```sh
etg-lab bench kafka-16 kafka-512 --seconds 15
etg-lab bench kafka-idle --seconds 20
etg-lab bench kafka-backlog kafka-failing-backlog --spans 8000000
etg-lab bench kafka-backlog kafka-failing-backlog --spans 8000000 --memory 64MiB
```

The figures of 04489a2 are single runs with seed 1, on 32 cores with a load average of 30 to 70. The ratios of bytes
depend little on that load, but the times do.

| Scenario | Figure | 512 MB collectors | 64MiB collectors |
|---|---|---|---|
| `kafka-16` | p99 of the wait, with a reach of 5 s | 6.29 s | |
| `kafka-512` | p99 of the wait, with a reach of 5 s | 7.28 s | |
| `kafka-idle` | CPU of all nodes | 89% of a core | |
| `kafka-backlog` | Times fetched | 1.0 | 3.6 |
| | Spans a second | 7.8M | 2.1M |
| `kafka-failing-backlog` | Times fetched | 5.4 | 16.5 |
| | Spans a second | 0.51M | 0.16M |

`kafka-16` and `kafka-512` first ran at the sale's 2M spans a second. With 512 partitions the feed fell 12 s behind, and
the answer was judged wrong. A feed that is behind writes up to 16,384 spans to one partition after another, so a
trace's spans enter the topic far apart. Confined to two cores, one such round took 39 s, and `etg cat` reported that
producers had broken the reach by as much. Both scenarios now run at 500,000 spans a second. A run that prints "THE FEED
FELL BEHIND" has not offered the load that it names.
