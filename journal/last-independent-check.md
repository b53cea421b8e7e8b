# An independent check of 9a17a12

The checker was written from the mission and the documents, without the source or the tests. It makes its own traffic, notes when
each record was sent and acknowledged, reads the topic back, and compares every output span by a hash of its bytes.

**On 9a17a12 no trace was lost, repeated or cut short**, within the reach and horizon that the cluster was given. An earlier build had three
breaches, which are gone. One run still fails: with too little memory, waits stay over 10 s after a backlog.

This checker is not kept. Its three breaches each have a test in the project now ([bugs](bugs.md#found-while-mending-the-catching-up)), and the
documents were corrected for doubts 4 to 8.

In the 23 runs below, 884M spans and 507 faults gave 630,788 traces. Of these, 524,683 kept the reach beyond doubt, and many were
built to end within 0.15 s or one line of it. Another 100,401 broke it within the horizon. In most Kafka runs one partition has 45% of the
traffic while others are idle or come and go, and record timestamps are minutes off. A trace is **calm** if no fault fell between 15 s
before it and 10 s after it.

**The checker can fail.** Each run spoils its real output in 8 ways, or 11 with late records: a trace dropped, doubled, cut, unsorted,
altered, invented, delayed or moved, and late records dropped, doubled or made traces. All were caught in every run. The checks of
the exporters and of the query API have no such test.

## Promises

| Promise | Verdict | Evidence |
|---|---|---|
| 1. Each error trace once, whole, sorted by time, stream and position | Held | Every run: files and Kafka, lines and time, folder and bucket; traces of 20,000 spans; identical lines |
| 2. No trace without an error | Held | Near-miss tags and IDs, malformed lines, aborted transactions, an error rule |
| 2. Output never changes | Held | A follower, three reads under way and a last read agree in every run |
| 3. Out within 10 s when healthy | Held on the documents' conditions | Calm waits of at most 6.6 s; at the sale's load 0.6 s on files and 6.5 s on Kafka |
| 3. The same, as the mission words it | **Not always** | `k-small`; a silent stream (doubts 1 and 2) |
| 4. Faults delay, and never cut short | Held | Nodes killed, stopped, paused, slowed, cut off both ways or one, with packet loss; two planners |
| 5. Memory within the budget | Held | `VmHWM` every 0.4 s: at most 423 of 512 MB, and 38 MB of 64MiB |
| Nothing saved is lost when all is killed, with the run folder | Held | `k-restart`, `f-lines` |
| A node with an empty disk catches up before it answers | Held | Nodes as above. `etg query` with no index gave no wrong answer; its 503 was never reached |
| Store full, stalled or away: traces wait, then all come | Held | Outages of up to 35 s |
| Horizon: early spans in the trace, late ones once, no second trace | Held | 165,000 late records, also during and after backlogs longer than the horizon |
| Brokers killed, paused or deposed; transactions; added partitions; five codecs | Held | `k-brokers`, `k-deposed`, `k-split`, `k-fenced`, `k-txn`, `k-added` |
| Nothing before `etg-needed` or "needed from" is read again | Held | `k-trim`, `f-horizon` |
| A gap halts the cluster; traces near it are named unproven | Held | `k-gap`; the other traces that kept the reach were whole |
| On files, one lost node costs under 3 s | Held | 1.0 s in `f-sale` |
| Out within 2 s after the reach in time | Mostly | At most 1.6 s when calm; 2.2 and 3.0 s in `k-txn`; 10.4 s in `k-small` |
| Kafka exporter: exactly once, in pieces, late records after their trace | Held | Two exporters, killed and paused, in `k-restart` and `k-brokers` |
| OTLP exporter: at least once, gRPC and HTTP | Held | Killed and paused; the receiver refuses and drops answers |
| Query API gives the whole trace, and no healthy one | Held | 2,000 IDs and a search by service in each of three runs |
| Limits of lines; refusals; damage and repair; lost plan; OTLP JSON; nodes over TLS | Held | 19 small cases without load (`edges`) |
| `etg up` exits 0 and leaves no process; a second one does no harm | Held | Runs with `etg up`; `f-lines` |
| Loss of power, clock jumps, many machines, copies of streams, retention, `--start-at-end`, Kafka's TLS and SASL, hostile input, rejections and fragments in exporters, API v3, the page, metrics and alerts, Kubernetes, upgrades, all figures of CPU and bytes | Not checked | |

## Runs

On 9a17a12, seed 730417. `k-` is Kafka and `f-` is files. The longest wait includes the outages themselves.

| Run | What happens. Reach/horizon (s) | M spans | Faults | Traces | Calm wait, longest wait (s) | Result |
|---|---|---|---|---|---|---|
| `k-store` | Bucket stalled 35 s, killed, cut off; a flood; nodes hit. 2/10 | 75 | 22 | 64,220 | 3.4, 47.8 | ok |
| `k-backlogs` | Backlog on backlog: all assemblers or collectors paused, killed, slowed. 3/6 | 75 | 29 | 34,837 | 4.3, 36.5 | ok |
| `k-cold` | New store on 30 s of backlog, nodes hit. 1/3 | 60 | 9 | 29,703 | 2.5, 44.9 | ok |
| `k-restart` | All killed, run folder lost, other node counts; folder full, away; readers hit. 5/60 | 56 | 12 | 27,172 | 6.6, 49.2 | ok |
| `k-defaults` | No flags; folder full 32 s; nodes hit. 5/30 | 13 | 16 | 6,810 | 6.3, 39.0 | ok |
| `k-nodes` | Three lanes of node faults; broker and bucket away. 1/0 | 48 | 85 | 47,530 | 2.3, 19.3 | ok |
| `k-flap` | Planner hit every few seconds; bucket stalls. 2/5 | 42 | 44 | 21,109 | 3.3, 31.8 | ok |
| `k-brokers` | Three brokers killed, paused, hidden; readers hit. 3/30 | 19 | 29 | 10,031 | 4.4, 26.8 | ok |
| `k-deposed` | A leader cut off from its peers, not from etg. 5/60 | 12 | 2 | 5,660 | 6.3, 7.4 | ok |
| `k-split` | Split sites, lost controller, partitions added meanwhile. 2/0 | 13 | 24 | 6,973 | 3.3, 30.1 | ok |
| `k-fenced` | One or two brokers lose the controller. 0.5/0 | 7 | 5 | 3,353 | 1.6, 17.5 | ok |
| `k-txn` | Transactions commit, abort, stay open 20 s; partitions added. 2/12 | 37 | 19 | 18,711 | 4.9, 73.1 | ok |
| `k-added` | Partitions added; nodes hit. 0.5/0 | 12 | 2 | 6,503 | 1.7, 2.2 | ok |
| `k-trim` | All before `etg-needed` deleted; nodes hit. 2/6 | 29 | 27 | 13,911 | 3.3, 24.5 | ok |
| `k-gap` | Needed records deleted; `accept-gap`. 2/4 | 13 | 1 | 6,084 | 3.3, 15.8 | ok |
| `k-small` | 64MiB; folder full 35 s; nodes, broker hit. 2/8 | 22 | 5 | 22,438 | 12.3, 47.7 | **143 waits over 10 s** |
| `k-lines` | Reach in lines; bucket, broker, nodes hit | 34 | 31 | 17,095 | 1.7, 29.9 | ok |
| `k-both` | Both reaches; folder full; nodes hit | 14 | 17 | 7,008 | 1.6, 16.1 | ok |
| `k-sale` | 2M spans/s, 64 collectors; two nodes hit; folder full 20 s. 5/60 | 151 | 3 | 70,666 | 6.5, 29.4 | ok |
| `f-sale` | 2M spans/s, 64 collectors, lines; a burst; four single faults | 72 | 4 | 152,965 | 0.6, 1.0 | ok |
| `f-lines` | Lines, 64MiB; all killed; folder away; a second `etg up`; readers hit | 28 | 20 | 32,001 | 2.0, 11.7 | ok |
| `f-horizon` | Horizon in lines; bucket killed; streams' starts punched out | 27 | 67 | 13,421 | 0.7, 21.0 | ok |
| `f-time` | OTLP files; folder full; a stream away. 2/8 | 25 | 34 | 12,587 | 3.3, 29.4 | ok |
| `edges` | 19 small cases | | | | | ok |

All other runs:

| Build | Seed | Runs | Result |
|---|---|---|---|
| 9a17a12 | 730417 | `k-deposed`, `k-restart`, first try | **Failed** the horizon's rules (340 and 1,394 traces twice). The checker was wrong: see below |
| 9a17a12 | 918273 | `k-deposed`, `k-split`, `k-fenced`, `k-txn`, `k-backlogs`, `k-store` | ok |
| Between the two | 9101, 7301 | `k-deposed`, `k-split`, `k-txn`, `k-fenced`, `k-brokers`, to try the fixes | ok, but for `k-deposed` at 7301, by the same wrong horizon |
| Earlier | 1 | `k-deposed`, `k-split` | **Breach 1**: 542 and 62 traces cut short, 10 and 18 twice |
| Earlier | 2 | `k-fenced` | **Breach 1**: 114 cut short, 21 twice |
| Earlier | 1, 2 | `k-txn` | **Breach 2**: 44 and 61 cut short, 1 and 3 twice |
| Earlier | 1 | `f-lines`, `k-restart`, `k-brokers` | **Breach 3**; all else right |
| Earlier | 1 | `k-small` | **Failed**: 1,267 calm waits over 10 s, up to 26.8 s |
| Earlier | 1 | `k-gap` | **Failed**: 20 traces lacked late spans. The checker was wrong: see below. Seed 2 was then ok |
| Earlier | 1 | The other 13 scenarios but `k-defaults`, and `edges` | ok |

The checker was corrected twice. No limit, timing, workload or seed changed. A second reader found both faults real.

- It relied on a default horizon of 60 s, which 9a17a12 made 30 s. Even the narrowest trace that it flagged was wider than 30 s. It now passes
  `--horizon 60s`, and the two runs were repeated with the same seed. `k-defaults` was added for the new default.
- `k-gap` asked for late spans of traces whose spans it had itself deleted from Kafka. Its first correction was too loose, that reader said.
  It now asks for each surviving span within the horizon of a surviving error, and seeds 1 and 730417 pass. This showed that a trace which was
  output just before a gap can lose late spans without being marked, which kafka.md now says.

### After the last fixes

| Build | Seed | Runs | Result |
|---|---|---|---|
| 2c7fc04 | 551903 | All 23, and `edges` | Every answer right. All ok but **`k-small`**: calm waits of up to 17.2 s |
| A later build | 662014 | All 23, and `edges` | Every answer right. All ok but **`k-small`**: calm waits of up to 30.0 s |
| 9a17a12, 2c7fc04 | 880417, 551904 | The 34 of the [first checker](first-checker.md) | All held |

`k-small` is not mended. Its collectors lack the memory for the horizon's index, so they keep their budget by reading again, and are slow.
Only the exporters' use of the allocator has changed since that later build. Its commit is not in this repository's history, so its run
cannot be repeated exactly.

## Breaches, all in the earlier build

1. **A deposed leader cut traces short.** A broker that had lost the controller went on naming its old end, and its partitions passed
   for idle while producers wrote to the new leader. Traces only 45 ms wide came out partial, with every node healthy.
2. **Spans behind a newly opened transaction were left out**, though acknowledged within the reach. It needed no fault.
3. **`etg query` with an empty index** answered 404 for stored traces, or left out late spans, until it had caught up.

## Doubts, and claims that are wrong or unbacked

1. **`k-small` fails the mission's 10 s.** Eight collectors of 64MiB at 200,000 spans/s still waited 12.3 s more than
   15 s after the last fault. Answers were right. The documents exclude this case, the log warns, and `etg check --rate` (asked of the
   earlier build) calls the memory too small.
2. With a reach in lines, a trace that every stream has passed waits for ever if one falls silent within the reach. The documents say so.
   The mission, and the wait as INTERFACE.md defines it, promise more.
3. After a backlog, waits over 10 s went on for up to 20 s past the last fault, `k-small` aside. When faults follow each other, little comes out
   between them: the longest wait was 73 s. The 15 s of grace in "calm" is the checker's own; the mission gives none.
4. guarantees.md says "within 2 s more" after the reach. With short transactions on the topic, 15 s or more after a fault, it was up to 3.0 s.
5. The default horizon of 30 s is in `--help`, but not in guarantees.md or kafka.md. An error that comes later than that makes a second trace.
6. guarantees.md calls the Kafka exporter exactly once without condition; exporting.md admits a case in which it repeats a trace.
7. The README's "0.4 of one core" and "0.41 s" do not say that they are for files with a reach in lines. For Kafka the documents give 1.9 cores and 7 s.
8. kafka.md admits that a new leader or partition can be missed while every broker that was asked is cut off. That is an exception
   to "never partial" which the README lacks. Two of three brokers without a controller did not bring it about.
9. Nothing can back Amazon S3, Grafana, the image, the chart or older Kafka: the documents say that they were not tried. The figures
   from many machines are of older commits.
10. All ran on one busy machine, with its data in memory. Only two runs were at the sale's load, for 36 and 75 s, and Kafka's had one broker.
