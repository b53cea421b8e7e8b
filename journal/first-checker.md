# The first independent checker

`etg-lab promises` was written from the documents alone, with its own traffic and its own reference answer. It is deleted: CI never ran it, and each of its 33 scenarios has a twin that is kept up.
752e084c still has it. This entry keeps its twins, its list of promises and its findings.

| Its scenarios | Their twins, in [the check of streams](../lab/checks/streams/README.md) unless another place is named |
|---|---|
| `chaos`, `cuts`, `uneven` | `lines-faults`, `lines-up` |
| `no-restart` | `lines-one-fault`, `lines-one-left` |
| `giants` | `brief-small`, and the test `one_trace_of_several_budgets_in_the_longest_lines` |
| `tiny-reach` | `lines-settings`, from 100 lines up, and the simulator, with 1 to 5 |
| `broken-reach` | The test `a_broken_reach_spoils_no_other_trace`, without faults, and the planner's `a_trace_that_breaks_the_reach_in_lines_is_still_output` |
| `time-healthy`, `time-chaos`, `time-cuts` | `time-calm`, `time-lines`, `time-split` |
| `time-no-horizon`, `time-short-horizon`, `time-outages`, `time-tight` | `time-any`, `time-backlog` |
| `bucket`, `otlp-proto`, `otlp-json` | `lines-bucket`, `records`, `time-json` |
| `blind-planner`, `storeless-planner`, `one-fit-assembler`, `storeless-others` | `bucket-one-left`, `lines-one-left` |
| `kafka-healthy`, `kafka-lines`, `kafka-otlp-bucket` | `planted`, `kafka-lines`, `kafka-otlp` |
| `kafka-tight`, `kafka-broker`, `kafka-transactions` | `kafka-backlog` and `broker-blinks`, `kafka-brokers`, `kafka-transactions` |
| `readers` | `exporters` |
| `sale`, `sale-time`, `sale-losses`, `sale-chaos`, `sale-time-chaos` | `etg-lab bench sale`, `faults` and `soak`, with or without `--reach-time`. `brief` has a second judge, at a lower rate |

## What `etg` promises

Listed from the mission, INTERFACE.md, README.md and `docs/`, without sight of the source.
[The findings](#findings) give a verdict for each number.

### The five promises

1. Every trace with an error span is output exactly once, with all its spans, byte for byte. Twin lines are two spans.
2. Spans are sorted by start time as a number, then stream, then position (OTLP: nanoseconds, and last the place in the record).
3. No trace without an error is output.
4. Output never changes: an earlier read, or a follower's, is a prefix of any later one.
5. The same holds across a loss of power, and nothing confirmed as saved is lost.
6. With healthy nodes, a trace is output within 10 s after all streams pass its last span (the mission), or after it can be known whole (the documents).
7. With a reach in time, a trace is output the reach after its first error and within 2 s more, even if nothing follows.
8. A dead, paused or cut-off node delays traces and never cuts one short. Neither does killing everything.
9. Work goes on while one assembler can reach the store and, for each stream, one collector.
10. At the sale's load, no trace waits over 3 s for the loss of one node.
11. No collector or assembler passes its memory budget (`VmHWM`), from 64MiB up, whatever the traffic.
12. It keeps up with 2M spans/s on 16 streams and 64 collectors, with one error trace in 200, and one in 5 in a burst.
13. The target is 32M spans/s, 256 streams and 1,024 collectors, at a small part of the usual CPU.

### Streams

14. Streams are the `*.log` files in bytewise order. Other files are ignored. An unfinished line counts only at the end.
15. IDs are compared as text, and need not be random. Start times fill a `u64`. Tags may hold any byte.
16. Exactly `error=1`, `error=true` and the error rules make an error. Look-alikes do not.
17. Malformed lines take a position, belong to no trace and stop nothing. The limit is 1,048,576 bytes.
18. They are counted and reported with stream and position, at a bounded rate. Empty lines are not.
19. OTLP in protobuf and JSON is read, with its own rule for errors, its lenient forms and its limits on malformed records.
20. OTLP fields are kept byte for byte. `cat --format otlp-json` prints a trace a line, whatever the input.
21. With both reaches given, a trace is whole as soon as either proves it.
22. Without a horizon, a trace that breaks the reach harms no other trace.
23. With one, which now needs a reach in time, earlier spans are output with the trace, later ones once in a late record, and no second trace is made.
24. The log and `etg cat` count late spans. A silent stream is named.

### `etg up` and nodes

25. It exits 0 when all is done and leaves no process. SIGINT and SIGTERM stop it and its nodes.
26. It goes on from the store, without the run folder, and with any other number of collectors from 1 up.
27. A changed reach, rule, input or set of files is refused, as is a stream that shrank, was replaced or grew after its end.
28. It restarts dead nodes. With `--no-restart` others take over, or wait.
29. A second `etg up` on the store does no harm.
30. `nodes.json` lists the nodes and stays. A node's `argv` brings it back, and it exits when the work is done.
31. `cat --follow` waits for the store, prints at once, and exits 0 after the last trace.
32. Garbage on a port does nothing. No address but loopback is served without TLS.
33. A jump of the wall clock does nothing.
34. Mutual TLS, the configuration file, changing lists of nodes, copies of file streams, rolling upgrades and the chart work.

### The store

35. While the store is full, slow or away, traces wait. Then all come out.
36. A bucket serves as a folder does. One that ignores `If-None-Match` is refused.
37. Readers stop with an error before a damaged or lost part. `etg repair` rebuilds it, or refuses if the streams changed.
38. No object changes once written. A lost plan stops readers, and a copy of it mends the store.
39. Retention by age or size deletes whole windows, oldest first.
40. Nothing before `etg positions`' "needed from" is read again.

### Kafka

41. A topic serves as streams, in lines or OTLP, with any compression. Only committed records are read.
42. While a broker is down, traces wait.
43. Added partitions are taken in. `--start-at-end`, `--stop-at-end` and `--stop-file` work. Two groups show the progress.
44. Deleted records halt the work until `etg accept-gap`, and traces near the gap are unproven. A topic made anew is refused.
45. TLS and SASL work, and no secret is logged. The topic is fetched about once.

### Beyond the store

46. The Kafka exporter delivers each trace and late record exactly once, keyed by ID, through crashes and with a spare.
47. It cuts large traces into pieces and fragments, and drops nothing.
48. The OTLP exporter delivers at least once, retries, notes rejections, and exits 1 on other answers.
49. `etg query` serves the page and Jaeger's API, with or without a cluster, within its memory.

## Findings

The numbers are those of the list above. Names in `code` are scenarios of this checker. "By hand" means a
one-off trial that this checker does not repeat. To run every scenario (20 minutes, 8 GB of scratch space):

    etg-lab promises --scratch DIR --seed 1 [SCENARIO..]

Each scenario ends by spoiling its own real output (a trace dropped, repeated, cut short, misordered, and one added
that has no error), and fails unless the judge names each. Waits count only while the load is below the number of cores.

### Since this report

Added by the project. B6 and B7 were fixed, each with a test. All 34 scenarios then ran again, unchanged, on 1113ec8 with seed 9,
and all held. In `one-fit-assembler` the longest wait was 4.0 s, and 5.2 s with seed 4, which had given 27 s.

### Runs

All 34 scenarios ran on 5122d0b (seed 1) and b85c268 (seed 4), and on 8e485ff with seeds 1 to 3 between them. **No answer
was wrong, and no node passed its budget.** The trials by hand ran on 8e485ff; those for refusals, lost plans and a
second run were repeated on b85c268.

The machine had 32 cores and a load of 30 to 120, so only one wait counts: `sale` on 8e485ff, with 0.70 s at most. The
longest on b85c268, at a load of about 50: `sale` 0.93 s, `sale-losses` 1.40 s, `sale-time` 6.53 s, `kafka-healthy` 3.32 s.
On a busy machine a scenario prints HELD whatever its waits, so read them: that hid B7 at first.

### Breaches

**B1 (promise 6, as the mission words it; the documents admit it).** With a reach in lines, slow or silent
streams hold back a trace that all of them have passed. Run `up --follow` on two files, and append an error span and
100 healthy lines to one, and 100 to the other. Nothing is output after 20 s.

**B2 (27, minor).** Growth after the end is refused only by a later run. During `up --follow`, create `a.log.done`, wait
2 s, append an error span to `a.log`, and end the other stream. It exits 0 without that trace and without an error. So
it does if a new `c.log` appears meanwhile.

**B3 (27, minor).** A stream that is deleted during a run makes the cluster wait for ever, with a warning. The
documents spoke only of stopping with an error.

**B4 (38).** A lost plan can be made anew, differently. Run `up --follow --reach 600` for 20 windows, kill it, delete
plan 8, append more, end the streams and run it again. It plans window 8 anew, writes `end` and exits 0. Then `cat` calls
the sound part 8 damaged, and `repair` blames the streams. With plan 1, 2, 3, 4 or 7 lost, it exits 0 too, though no
reader gets past the hole.

**B5 (29).** A second `up` without `--follow` ends a live store for good. Run `up --follow`, append an error span of
trace `a`, and run the same command without `--follow`. Then append another span of `a`, and a new error trace. The
first `up` exits 0 although no `.done` exists, `a` is partial, and the new trace is never output.

**B6 (38, minor).** In an unfinished store, delete two adjacent plans, or the newest plan. `etg cat` prints the
shortened output and exits 0 without a word, though guarantees.md says that readers stop with an error.

**B7 (9).** Output stalls although one assembler is fit. Run `one-fit-assembler` with seed 3 or 4: assembler 1's requests
to the store hang, then 0 and 2 lose all collectors, and 3 lacks nothing. The longest wait is 27 s, about as long as the
cuts last. Seed 1 has the faults in another order, and waits 4.3 s under the same load. Answers stay right.

| | Found in | In b85c268 |
|---|---|---|
| B1 | 8e485ff | By design. README now says "can be known to be whole", which is weaker than the mission's promise |
| B2 | 8e485ff | Fixed: `up` exits 1 |
| B3 | 8e485ff | Now documented |
| B4 | 8e485ff | Fixed: plan 8 is not made anew. **Open:** `up` still exits 0 past a lost plan 1, 2, 3, 4 or 7 |
| B5 | 8e485ff | Fixed for `up` on a folder. **Open**, and documented, on a bucket or beside nodes started by hand |
| B6 | 5122d0b | **Open** |
| B7 | b85c268, and in 8e485ff too | **Open** |

### Verdicts

| | Verdict | Evidence |
|---|---|---|
| 1-4 | Held | Every scenario: each trace against the plan, and a follower against 10 to 30 whole reads |
| 5 | Not checked | No power was cut. `strace` shows file, link and folder synced in that order, and readers syncing folders |
| 6 | Held as guarantees.md words it; **broken** as the mission does (B1) | `sale`, and the waits above |
| 7 | Held | By hand on silent streams: 5.3 s for a reach of 5 s, and 2.2 s for 2 s. The scenarios judge only the 10 s |
| 8 | Held | `chaos`, `no-restart`, `cuts`, `uneven`, `tiny-reach`, `time-*`, `kafka-*`, `sale-*` |
| 9 | **Broken** (B7) | `one-fit-assembler`. In `blind-planner` and `storeless-*` no wait was over 4 s |
| 10 | Within the limit, but on a busy machine | `sale-losses` |
| 11 | Held | Every scenario, sampled each 100 ms. By hand at 64MiB, at most 49 MiB: 4M distinct errors, one trace of 5M spans or 670 MB, 256 streams on one collector, a line of 400 MB, records of 16 MiB |
| 12 | Held | `sale`: 20 s with a burst of 2 s, in lines of about 130 bytes |
| 13 | Not checked | |
| 14-17 | Held | All scenarios with lines, `giants`, and by hand for file names and last lines |
| 18 | Held | By hand: 100,000 bad lines were all counted, in under 100 lines of log |
| 19 | Held | `otlp-*`. By hand: zero and short IDs, cut and oversized records, snake case, deep JSON |
| 20 | Held, lightly | By hand: an unknown field survives, and odd lines give valid JSON. Scenarios compare OTLP by IDs and order only |
| 21 | Held | By hand, either way round |
| 22, 23 | Held | `broken-reach`, `horizon-lines`, `time-*`, `kafka-*`, `sale-time-chaos` |
| 24 | Held | By hand |
| 25, 26, 28 | Held | `chaos`, `no-restart`. By hand: signals, and the end, while a node is paused |
| 27 | Held, since B2 was fixed | By hand, 16 cases |
| 29 | Held on a folder; **broken** on a bucket, by the documents' own word (B5) | `chaos`. By hand: of three racing runs with different reaches, one wins |
| 30, 32 | Held | By hand |
| 31 | Held | Every scenario |
| 33, 34, 45 | Not checked | |
| 35 | Held | `bucket`, `kafka-otlp-bucket`. By hand: a full disk, and a folder moved away and back |
| 36 | Held | `bucket`. By hand: a careless server is refused |
| 37 | Held | By hand: a part flipped, emptied, deleted and swapped, and a changed stream |
| 38 | **Partly broken** (B4, B6) | By hand |
| 39 | Held | By hand: 998,811 bytes for 1MB, about 5 s for 5 s, and a follower lost nothing |
| 40 | Held | By hand: holes punched between three kills, with and without a horizon |
| 41, 42 | Held | `kafka-*`, with no compression, lz4, gzip and snappy. Not zstd, and one broker only |
| 43, 44 | Held | By hand. The groups exist, but their offsets were not checked |
| 46 | Held | `readers`: two exporters, killed and paused |
| 47 | Held | By hand: a trace of 40 MB and a span of a MiB. Headers were not checked |
| 48 | Held over HTTP | `readers`, and by hand for 400, 401, 413 and 500. Not gRPC or TLS |
| 49 | Held | `readers`: a sample of traces by ID. By hand: searches, and 45 MiB of 64 |

### In the documents

Since corrected: README's unconditional third promise and its silence on Kafka's wait of 6 s, that `etg query` cuts large
traces short, that `etg export otlp` ends with 1 after a rejection, and the objects missing from formats.md. What remains:

- "A plan is lost: readers stop before it with an error, and it is never made anew" is too strong. See B6. And the newest
  plan, if lost with its parts, is made anew (the output was right).
- `accept-gap` reported offsets 0 to 199 as lost, where the halt had said 100 to 199 (8e485ff).
- "With less [memory], answers stay right but blocks are read again" hides a cliff. In `sale-time-chaos` (2M spans/s, at
  most 8 collectors of 64MiB, a horizon of a minute, faults, a busy machine) the median wait was 44 to 55 s.
- performance.md, monitoring.md and most of query.md were not checked.
- Claims that rest on the journal or on the project's own tests were not looked at.
