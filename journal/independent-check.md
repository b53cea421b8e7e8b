# The independent check, made afresh at 1113ec8

The checker was written from the mission, INTERFACE.md and the documents alone, without the source or the tests, and uses
none of `etg verify`, `generate` or `bench`. It makes its own traffic, times every write, injects faults, and compares what
comes out, span by span, with what went in. The final run had seed 731905. This checker is not kept, and nor is
[the first one](first-checker.md).

**All 30 scenarios passed: 158 million spans, 1,140,286 error traces, 285 faults.** Outside one gap that was made in a topic on
purpose, no trace that kept the reach was lost, repeated, partial or out of order. An earlier run, at b85c268, found one
breach of the memory budget, since fixed, and one condition missing from the promised wait, since written down.

In each scenario the real output is also spoilt in five ways: a trace dropped, repeated, cut short, reordered, and one
added that has no error. The checker noticed 150 of 150.

## The promises

| | Promise | Verdict | Evidence |
|---|---|---|---|
| 1 | Each error trace is output once, with all its spans | held | All runs; spans exactly a reach apart, IDs that differ only in zeros |
| 2 | Spans are byte for byte, by start time, stream and position | held | Ties, times 0 and 2⁶⁴ − 1, identical lines, invalid UTF-8 |
| 3 | No trace without an error is output | held | 16 near misses in tags; `error` on scopes and events |
| 4 | An earlier read is a prefix of a later one | held | A follower, reads in mid-run and a last read agree |
| 5 | Healthy, with a reach in lines: within 10 s | held | The sale: p99 0.41 s, longest 0.44 s |
| 6 | Healthy, with a reach in time: the reach and 2 s, silent streams or not | held, see doubt 2 | 1.1 to 1.3 s beyond the reach: files, bucket, Kafka |
| 7 | The mission's 10 s from the last span, without conditions | **broken**, as documented | 16.1 s with a reach of 15 s; 15.8 s when short of memory |
| 8 | The loss of one node costs at most 3 s in the sale, on files | held | 1.1 s, for a collector or the planner, killed or paused |
| 9 | Dead, paused or cut-off nodes delay traces and never cut one short | held | SIGKILL, SIGSTOP, SIGTERM, stalled links; one node or all |
| 10 | A new run goes on from the store, with any number of collectors | held | Run folder deleted and count changed at each restart |
| 11 | `--no-restart`: others take over; `argv` brings a node back | held | `lines-horizon-no-restart` |
| 12 | `etg up` exits 0 at the end, leaves no node; a second one does no harm | held | All runs; 10 signals to it; 6 second runs |
| 13 | Collectors keep to their memory, from 64MiB | held | At most 54 MB of 67 |
| 14 | Assemblers keep to theirs | held after a fix | At most 60 MB of 67; breach 1 |
| 15 | A trace of any size comes out whole | held | 250 MB, and 2M spans, through nodes of 64MiB |
| 16 | Malformed input is logged and skipped, and takes a position | held | Lines of 1,048,576 and 1,048,577 bytes; records of 17 MiB; bad IDs |
| 17 | Half-written lines wait; the last needs no newline | held | Writers stop in mid-line for up to 1.2 s |
| 18 | Error rules, and OTLP's status and `error` attribute | held | `code>=500` in all runs; other operators not checked |
| 19 | OTLP keeps each span's fields, resource and scope; `--format otlp-json` | held | Compared once decoded; unknown fields not checked |
| 20 | A broken reach without a horizon harms no other trace | held | 5,106 such traces in `lines-chaos` |
| 21 | With a horizon: one trace, earlier spans in it, later ones late and once | held | 6,663 late records; none with a span within the reach |
| 22 | A store that is away delays traces, then all come out | held | Bucket killed, paused, answers to writes lost; folder moved |
| 23 | A deleted stream file makes traces wait; a truncated one stops the work | held | `lines-chaos` |
| 24 | Another reach, rule or set of streams is refused, and a shrunk or grown one | held | Each exits with an error, as does a run without `--follow` beside one with |
| 25 | Readers stop at a damaged or lost part or plan; repair gives the same output | held | One bit flipped, a part and a plan deleted |
| 26 | Retention takes the oldest, and changes nothing else | held | An unchanged suffix; exact ages and `--retain-size` not checked |
| 27 | Nothing before `etg positions` or `etg-needed` is read again | held | Deleted 11 times, each followed by kills |
| 28 | Kafka: all compressions, committed records only, added partitions | held | Five codecs; timestamps up to 10 minutes wrong |
| 29 | While a broker is down, traces wait | held | Killed twice, paused four times; one broker |
| 30 | A gap halts the cluster; after `accept-gap`, doubtful traces are named | held | 1,180 named unproven; all others that came out were whole |
| 31 | The Kafka exporter: exactly once, keys, pieces, fragments, late records, a spare | held | 18,829 traces; 17 kills and pauses |
| 32 | The OTLP exporter: at least once, by gRPC and HTTP | held | 215,793 spans, none missing, 1,694 repeated; 6 kills, 15 refusals |
| 33 | Exporters' memory does not grow with a trace; `etg query` keeps to 256MiB | held | 46 and 56 MB with a trace of 250 MB |
| 34 | Jaeger's API gives whole traces, also live and after a kill | held | 6,001 by ID, 1,596 in live searches; a sample by v3; services; 404 |
| 35 | `etg query` refuses a foreign `Host`, and other addresses without TLS | held | Both refused |
| 36 | Garbage on a node's port does nothing | held | 6 rounds on all nodes |
| 37 | The store has mode 750 and zstd objects; the bucket's key is in no node's log | held | Looked at after the runs |
| 38 | Output survives a loss of power; a full disk; a jump of the wall clock | not checked | |
| 39 | TLS keeps strangers out; SASL; tokens | not checked | Only that a cluster works with `--tls` |
| 40 | `--start-at-end`, a topic made anew, a bucket that ignores `If-None-Match` | not checked | |
| 41 | Exporters' rejections; readers overtaken by retention; bookmarks and filters of `cat` | not checked | |
| 42 | The page, metrics, alerts, `status`, `top`, the configuration file, upgrades, the chart | not checked | |
| 43 | 32M spans/s on 1,024 collectors; many machines; bytes between nodes | not checked | One machine, 2M spans/s at most |

## The runs

Seed 731905, not used before, and one run of each. Nodes have 64MiB, but in the first six, where they have 512MB. The load
average stayed below 10 on 32 cores, so no wait went unjudged for load. Waits are as INTERFACE.md defines them, for traces
that kept the reach. **They are judged only in the first six.** In the rest faults follow each other every few seconds, or memory
is short, and no bound is promised. In most runs one trace in 5 fails for a fifth of the time.

| Scenario | What | Spans | Error traces | Faults | Longest wait (s) |
|---|---|--:|--:|--:|--:|
| `sale` | lines, 2M spans/s, 16 streams, 64 collectors | 29,945,280 | 27,211 | 0 | 0.4 |
| `sale-one-loss` | the same, no restarts; one kill or pause at a time | 39,927,664 | 36,085 | 4 | 1.1 |
| `time-healthy` | lines, reach 3 s, uneven and silent streams | 2,627,300 | 11,879 | 0 | 4.3 |
| `long-reach-healthy` | lines, reach 15 s | 1,258,017 | 5,642 | 0 | 16.1 |
| `bucket-healthy` | protobuf, reach 0.5 s, bucket | 629,339 | 2,824 | 0 | 1.7 |
| `kafka-healthy` | protobuf, reach 5 s, aborted transactions | 1,313,407 | 6,053 | 0 | 6.3 |
| `lines-chaos` | all node faults, a stream hidden; then damage and refusals | 15,971,189 | 127,111 | 27 | 5.8 |
| `lines-horizon-no-restart` | horizon in lines; nodes stay dead, or return by `argv` | 2,994,492 | 30,644 | 9 | 1.2 |
| `cut-off` | nodes by hand, behind relays that stall | 3,593,300 | 36,639 | 16 | 5.1 |
| `both-reaches-store-away` | both reaches; the store's folder moved away | 1,996,309 | 20,622 | 8 | 3.7 |
| `giant-small-memory` | every trace fails; one of 200 MB | 2,395,743 | 431,724 | 6 | 6.4 |
| `two-million-span-trace` | one trace of 2M spans | 2,493,378 | 2,519 | 2 | 12.5 |
| `many-streams-one-collector` | 256 streams; lines of 1 MiB | 7,666,065 | 112,712 | 2 | 8.5 |
| `time-chaos-bucket` | all node faults; bucket killed, paused, answers lost | 3,781,131 | 20,158 | 26 | 10.9 |
| `outage-beyond-horizon` | down for 14 s, horizon 10 s | 6,308,025 | 48,382 | 7 | 26.3 |
| `files-trimmed` | holes punched up to `etg positions` | 2,203,762 | 16,611 | 17 | 7.0 |
| `json-chaos` | OTLP JSON, reach in records, all node faults | 592,222 | 3,859 | 22 | 5.8 |
| `proto-hostile` | 15 MiB spans, malformed records | 633,629 | 3,460 | 4 | 5.2 |
| `json-hostile` | the same in JSON | 209,840 | 1,110 | 5 | 5.2 |
| `proto-retention` | `--retain 12s`, TLS | 1,258,556 | 14,678 | 8 | 3.0 |
| `retention-frozen-planner` | planners frozen for 22 s, `--retain 4s` | 2,794,786 | 40,874 | 2 | 1.3 |
| `lines-exporters` | both exporters and `etg query`, killed and paused | 1,263,115 | 6,625 | 22 | 6.6 |
| `giant-exporters` | the same with a trace of 250 MB | 532,606 | 2,814 | 11 | 6.2 |
| `kafka-lines-chaos` | node faults, broker paused, partitions added | 3,148,639 | 16,790 | 23 | 17.9 |
| `kafka-bucket-everything` | nodes, broker, bucket, exporters and query all fail | 1,790,187 | 9,390 | 28 | 26.0 |
| `kafka-trimmed` | records deleted up to `etg-needed` | 839,152 | 6,375 | 27 | 5.6 |
| `kafka-gap` | needed records deleted; `accept-gap` | 423,086 | 3,214 | 1 | 6.9 |
| `kafka-many-partitions` | 64 partitions, one collector short of memory | 788,821 | 4,201 | 4 | 26.3 |
| `kafka-short-of-memory` | 315,000 spans/s, two collectors short of memory | 9,460,484 | 39,517 | 0 | 15.8 |
| `kafka-heavy-small-memory` | the same with faults and a trace of 80 MB | 9,454,747 | 50,563 | 4 | 40.5 |

A trace counts as breaking the reach if it was made to, or if a stalled broker or writer may have spread its spans that far
(16,183 in all). With a horizon it must still be whole, once its late records are added. Memory is `VmHWM`, read every 0.1 s,
so the last moment of a killed node can be missed.

## Breaches

1. **An assembler exceeded a budget of 64MiB (b85c268; fixed).** One trace with a 15 MiB span in each of four streams of OTLP
   JSON took it to 72 MiB with no fault, and to 80 MB in `json-hostile` with seed 2. The output was right. At 1113ec8 the same
   seed gives 61 MB, and ten runs of the smallest case give 50 to 55 MiB.
2. **Healthy nodes that are short of memory miss the 10 s (b85c268; documented, not changed).** Two collectors of 64MiB at
   315,000 spans/s from Kafka waited 19.9 s, and with 512MB 6.6 s. At 1113ec8 it is 15.8 s, after only 30 s of traffic. The log
   warns, the answers are right, and the guarantees now state the condition.

Two faults were the checker's own, and were corrected before the runs above with no limit or seed changed: it put some spans
two positions beyond the reach that it declared, and it took `s100.log` to sort after `s99.log`.

## Doubtful claims

1. **The README's third promise** names neither the need for memory nor what faults cost on Kafka. Only the guarantees do. With
   faults on Kafka and nodes of 64MiB, waits here were up to 41 s. Its opening "within about half a second" is true of files with a
   reach in lines at the sale's pace. Kafka's default waits 6.3 s, as it says further down.
2. **"Within 2 s more" than the reach has little to spare for giant traces.** One more run, of `kafka-many-partitions` with 512MB
   and no faults, reached 2.14 s. It has a trace of 120 MB, and the figure includes the checker's time to read it.
3. **"0.4 of one core" for the sale** was 0.56 here, for the same 68 nodes, beside other scenarios and with shorter traces. That
   neither confirms nor refutes it. The p99 wait of 0.41 s was the same.
4. **The figures for many machines, and for 32M spans/s,** could not be repeated here. By the project's own account they miss the
   10 s on Kafka under faults (148 s), and were not measured again after a fix.

The README has since been corrected for the first of these.
