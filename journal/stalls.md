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
producers had broken the reach by as much. Both scenarios were then lowered to 500,000 spans a second, and have
[since been restored](changed-tests.md#the-benchmarks-at-their-full-rates). A run that prints "THE FEED
FELL BEHIND" has not offered the load that it names.

## The tests that changed with the engine

An independent reading compared the tests of 04489a2 with their successors, and asked whether each is as strict for every
promise that still stands. No limit on waits, memory or reads in an old test was raised, and the 41 fault scenarios keep
their limits and loads. In five places a successor was weaker without need. These were restored, and the engine passed all.

| Test | What had been lost |
|---|---|
| `core/tests/planner` | Half of the 3,000 cases, worlds of 1, 2 and 4 streams, drawn lookbacks, and a lookback of ten reaches |
| The same | The exact position at which a plan first owns a line, and the tests that implausible blocks and plans are refused |
| `sim/src/store_away.rs` | Four tests on 640 drawn worlds, which had each become one script |
| `sim/tests/seeds.rs` | 25 of the 350 storms with a reach in lines, which had become stalls. There are now 550 seeds |
| The fuzz target `requests` | The check that a collector which was lied to still reports the right error IDs |

These changes were found to be as strict as before, or stricter:

- The simulator lets a trace out a reach in lines after its *first* span. Its checker for lines always allowed that. The
  checker for time now does too, but only with a reach in lines alone and no lookback, where the trace is provably whole.
  The wait allowed on top of a reach in time fell from 2 s to 1 s.
- The hostile message is still as large as a request may be, and is now also sent with the store's true ID.
- Two status tests kill whichever assembler leads, as leadership is no longer handed back. Their assertions are the same.
- The exporter's proxy spares empty commits, so its first strike always hits one with records, as the test intended.
- A request to a paused broker in backoff must fail within 2 s, where it first had to fail at the first poll. Asking that
  broker again would take 4 s, so the test still tells the two apart.
- The Kafka tests that moved, the merged harness, and the tests with renamed flags or files assert what they did. The test of
  a replaced store in `query::index` is unchanged: the program was fixed.

These were left weaker at the time. [Changed fault tests](changed-tests.md#the-restoration) says what became of them and of the next table.

- Two tests in `time.rs` and the checker `named_reach_covers` checked the reach that the log suggested. That feature was
  [given up](cut-index-plan.md), with the count of traces that began too early. Late records are still counted exactly.
- `kafka::broker_loss` prints `SKIPPED` if a node was blamed while the machine stalled for over 250 ms. It still checks the
  output, and a script in the simulator checks the blame without such an excuse. A skipped run is no pass.
- `kafka-16` and `kafka-512` were lowered to a quarter of the rate after a failure, as told above. `kafka-otlp` keeps the
  full rate on 16 partitions, but nothing shows it on 512.
- `etg demo` no longer fails on a long wait or on memory. No test relied on that, and `etg-lab bench` still judges both.
- The `planner-*` scenarios strike assembler 0 without checking that it leads. It usually does, but one that lost the
  leadership during a slow start would not get it back, and the scenario would strike a standby.

These old tests have no direct successor:

| Old test | What covers it now |
|---|---|
| `a_plan_must_fit_its_store`, for the number of streams | Nothing: a plan is no longer compared with the manifest |
| `the_others_at_home_share_the_turns_of_one_that_is_lost` | Nothing: the next collector now takes all turns of a lost one |
| `replies_never_take_more_than_their_memory` | Only the memory tests with real processes |
| `hundreds_of_small_replies_take_a_few_round_trips` | Only the benchmarks |
| Three tests of the oldest error's age, in `arrears.rs` | The status tests with real processes, none of which has a constant lag |
| `a_collector_that_is_slow_but_never_late_is_avoided` | Such a collector is no longer avoided. A script keeps the limit of 3 s |
| `stand_ins_do_not_overtake_each_other_after_a_real_outage` | An outage may no longer change the leader at all |
| `the_last_window_does_not_wait_behind_an_abandoned_look`, `a_block_leaves_room_for_the_next_turn` | Their mechanisms are gone |

## Four stalls of the second engine

An audit of the tests and a check on nine machines found these at 0c2a7d1. The figures are of their single runs with real processes.

### A leader that wakes up alone

A leader was paused for longer than the lookback. Its successor released the records and died, together with one of two collectors. The
old leader woke up and asked for those records, and all output stopped in three runs of three. Fresh seeds had found it.

"Deleted" counts as retryable while as many collectors are unreachable as report it, so that one faulty collector cannot halt the cluster.
The leader therefore never got to write the plan whose refusal would have told it that it was overtaken. Now a leader with any failing step
looks for a newer plan once a second, which also covers a deleted list of held traces. With that change, two runs of two recovered. The
tests are the frozen seed `leader_wakes_up_alone`, a script, and `a_leader_that_wakes_up_alone_goes_on` with real processes.

### Small collectors under steady traffic

With no fault, waits reached 52 s on two collectors of 64MiB at 40,000 spans/s, and 48 s on one of 96 MB at 100,000 spans/s. A script had
shown this, and had been given three times the memory. The planner let a window grow, as for a backlog, whenever steady traffic was over
twice what the index holds. That saves reading, but the delay comes back with every window. Now only a window that owns most of what it reads
grows. The first run then waited 6.5 s, for half as much CPU again in the collectors, and the script passes with its old memory.

### A slow broker

With a broker that takes 2.5 to 3 s a request, a call to a collector exceeded its 10 s. That counted as "unreachable", so healthy collectors
became suspects and others read their share again. A longer limit would only move the threshold. Instead, a collector that itself ends a call
has shown that it is alive, so the call fails with `CallError::TimedOut`, which blames nobody. Three frozen seeds guard this.

### A collector that is cut off from its source

One machine that had lost the bucket delayed all traces by up to 17 s, and the status never named it. Its collectors answered probes while
their calls hung, which looks just like a source that is slow for all. Hedging sooner would make a slow broker's load worse. So when calls to a
collector are slow, it and up to three others each make one cheap request to the source and the store. It is cut off if its request hangs
while another's succeeds both before and after. `cluster/src/dispatch/lost_source.rs` has the rule. A script demands that this costs at most 0.25 s
more than a dead collector, and another that a source which is slow or away for all makes no suspect.
