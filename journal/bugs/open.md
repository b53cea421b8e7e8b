# The open bugs in detail

These are the exact conditions, measurements and tests of [the known issues](../../docs/known-issues.md). A fix removes its bug from both pages. The terms are those of [the code](../../ARCHITECTURE.md).

An ID under "Test" names a [reproduction](../../lab/checks/README.md#reproductions-of-single-bugs) that is expected to fail, as in `lab/checks/scripts/run target/release/etg NK1`.
A linked number leads to the entry with the cause and what was tried. Its tests are in [known-failures.txt](../../known-failures.txt) or [expected-failures.txt](../../lab/checks/expected-failures.txt), unless it says that it has none.

## Lost spans and traces

Each entry has the conditions, and says whether a test shows it.

- Senders: [KB1](kb1-paused-forwarder.md), and [FA6](rc2-backlog-is-refused.md).
- Files: [KA8](ka8-lines-that-leave-no-sign.md), [LF1](lf1-truncated-and-compressed-file.md), [rare chains](seeds-of-all-operations-on-files.md) and [FD6](fd6-records-that-share-a-line.md).
- Exporters and retention: [LF3](lf3-drop-is-final-after-a-change-of-policies.md), [KA6](ka6-deleted-traces-are-forgotten-early.md) and [KA4](ka4-two-suspected-losses.md).

## Partial traces after faults

[Limits](../limits.md#what-no-design-can-fix) has the cases in which a stuck sender cannot be told from one that is gone. Unless the sender has dropped them, the missing spans are in `etg cat --late` and on the page.

- If a receiver's link loses so many packets that it counts as cut off, and its senders stay with it, traces can be partial. They are marked. Steady Collectors are awaited, and it has not shown with them since. ([NQ4](nq3-link-drops-large-packets.md))
- When a Collector's link becomes too slow, a trace from the first seconds can be partial without a mark: 1 of 602, in the case of NQ1 at 6,000 kbit/s. ([The runs](../check-of-early-sending-and-keeping.md#the-whole-check))
- Forwarders that are not awaited: [KB1](kb1-paused-forwarder.md), [KB2](kb2-forwarder-cut-off-at-a-restart.md) and [KB3](kb3-queues-are-not-awaited.md). Producers at a silent broker: [KB5](kb5-caps-end-a-wait-without-a-mark.md).

## Missing spans and wrong marks

Most of these take no fault. Spans that come after the output become late records.

- With `--reach` in lines, traces that are a few reaches away from a skipped record can get `near_gap` in a backlog. After outages or changes of the settings, `etg verify` can call a store wrong for a marked trace that has lost spans to the lookback. ([The runs](../check-of-early-sending-and-keeping.md#the-whole-check))
- An error trace that takes spans from [its sampled output](../../crates/policy/README.md) is marked `began_before_lookback` even if it is whole. ([PO17](po17-sampled-job-fails-later.md))
- Streams that are not level: [KB11](sr17-streams-that-begin-unlevel.md) and [LF2](lf2-empty-file-undoes-the-alignment.md). Answers that hide a second: [KB6](kb6-unanswered-call-is-called-complete.md). Masked peers: [CN3](cn1-redaction-changes-the-hold.md). Peers that seem usual: [MK1](mk1-peer-is-usual-by-chance.md).

## Policies and counts

| What happens | Workaround | Test |
|---|---|---|
| A file of policies is refused if a tab indents within `[ ]`, or a comment follows `]` without a space | Use spaces | In [known-failures.txt](../../known-failures.txt) |

- After a rewind, span metrics can count a few records of over an hour ago twice, in a partition that has both transactions and an accepted gap. This has no test. ([NT6](nt6-span-metrics-after-a-rewind.md))

## Exporters and readers

These have no test:

- Tenants beyond the first 256 share one part of `--export-limit`, in which a noisy one can crowd the others out.
- A huge resource is repeated in each Kafka record and in traces that were set aside, which delays later ones.
- With `--early`, traces can take 11.5 s when a receiver is killed. While others are released after a wait of two minutes, they have taken 16 to 66 s from 50,000 spans/s on, on a busy machine.
- If a request hangs just after an exporter's start, or while others hang too, other traces can wait for two timeouts.

## Stops

- On many machines a backlog can feed itself, and nodes then exceed their budgets. Only benchmarks show that ([ZL1](zl1-backlog-on-many-machines.md)), and an untraced wrong answer on a starved machine ([ZL2](zl2-wrong-answer-on-a-starved-machine.md)).
- A log can use up the inodes ([FA8](ot2-own-files-use-up-the-inodes.md)), and one request can outlast a collector's call ([EN2](en2-block-outlasts-its-call.md)).
- If `--log-size` or the disk holds less than a reach and 4 s of peak traffic, the intake stops without any fault. A burst or a fault that fills a larger log stops it until an operator acts. So do the senders' queues after a backend's outage has filled the disk, if they and a minute of traffic exceed [what it can take](../../crates/store/README.md#a-full-disk). Nothing acknowledged is lost, and `etg status` says what to do. Raise the size, or give none. ([105](105-calm-traffic-stops-a-small-log.md), [902](902-backlog-after-a-full-disk.md))
- With `--reach` in lines, files that are numbered upwards, as by Log4j 2, can halt the cluster if a stream rotates twice while no collector looks and has no older file. Renumber them as the message says, or use `--reach-time`. One case of the check FE1 halts so. ([FE1](fe1-rotations-that-count-upwards.md))
- If the only receiver's replies were lost and nobody sends afterwards, output stops for up to `--sender-patience`. Any accepted request ends that, as does a second receiver. ([154](154-no-sender-is-left.md))
- If the saved tables are damaged too, `etg repair` can refuse a part that has lost both its header and its records, whose spans only the tables had, or in which over 4,096 traces are marked for the lookback. Keep a backup. ([361](361-repair-beside-damaged-tables.md))

## Memory

| What happens | Workaround | Test |
|---|---|---|
| Many changes within a minute of policies with hundreds of patterns in OTTL conditions may take one of 64MiB over its budget | Leave a minute between changes | NH7 |

- An assembler also grows by 8 bytes for each 256 traces of a day's output, and with many shards no limit counts all replies that wait. This has no test.

## Alerts

- Two causes of slowness that each add under a quarter of a trace's longest operation share an alert. A steady cause can fire one if its traces begin to spend much time elsewhere too. These have no test.
- A sender that exits just before its receiver keeps alerts open for ten minutes. This has no test.

## The page and searches

A list that goes on at another server can miss or repeat a trace that has changed meanwhile: a sampled one, one whose late spans the first server had yet to add, or any if the second is behind, has just restarted or has got over 1,000 late records. The reply says `may_skip`. ([NX4](nx4-paging-across-servers.md))

These have no test:

- A trace with more spans than a 200th of `--memory` in bytes stays "Complete" if only its further late spans have an open end.
- A held trace keeps its last snapshot once it is beyond 64 MiB.
- A store that 57fcce70 has rewound can lack new sampled traces on the page, until its windows reach their old numbers.
- A new server can have to read more of the output if retention is only seconds behind.

## Commands, monitoring and the chart

| What happens | Workaround | Test |
|---|---|---|
| The store's version can rise beside an older copy of an exporter with `--shares` ([FX3](fx3-version-rises-beside-an-older-copy.md)) | Replace all copies first | In [known-failures.txt](../../known-failures.txt) |
| Kubernetes before 1.34 ignores the receivers' `minReadySeconds`, so a rolling update leaves no time between them | | O10 |

These have no test:

- If `etg up --advertise` is given one folder under two mount points, the machines form two clusters, and both warn. With a folder, `etg status` shows no receiver's address. `etg check` beside `etg up` says "0 of 0 nodes".
- `helm install` with new settings on an existing store needs one `helm upgrade --reuse-values` before its pods start.

## Security

- A `--silent-peer` that is named later does not release traces in which redaction has already masked its name. This has no test.

## Delays after faults

Traces stay whole in all of these.

| What happens | Workaround | Test |
|---|---|---|
| Collectors share an address, and the only busy pod of one ends during a receiver's restart. All traces wait two minutes ([FE3](fe3-steady-sender-does-not-reconnect.md)) | Give each Collector its own address | None |
| An HTTP/1 proxy adds no header such as `Via`, and does not read its idle connections. It is pinged as a Collector, and all traces can wait two minutes ([FE10](fe9-one-way-cuts-of-a-steady-sender.md)) | Have it add `X-Forwarded-For` | None |
| Without `--failover` or `--sender-retry`, a sender that is lost together with its receiver [looks stuck there](459-sender-stays-with-a-failed-receiver.md). Its last traces, and every trace whose hold would run out, wait for `--sender-patience` (1 hour) | `etg reconfigure --failover 10s` releases them | 459 |

- If a receiver's replies are lost until all its senders have left, the log is not trimmed for `--sender-patience`. Declare a `--failover`. ([SD5](sd5-unheard-receiver-pins-the-log.md))
- If the only sender that is connected to a receiver vanishes, that receiver counts as cut off until another sender reaches it. So can a receiver whose senders have all moved away in a cut, unless [the log's return ends that](../../crates/senders/README.md#receivers-faults-in-detail). Meanwhile all traces wait about 25 s and are marked. Restart that receiver, or declare a `--failover`. This has no test.
- A drain can delay traces by some seconds if it moves a sender with a slow clock. In one simulation, output resumed 79 s after everything had been paused for minutes. ([The seeds](../senders-gate.md#what-is-left))
- In simulations, a drain of all receivers at once has made traces wait 68 s, and spans that are up to 12 s old have passed for a queue of up to 10 s. ([VS3](vs3-untraced-seeds.md))
- A leader that is cut off from most collectors delays traces by about 7 s. If a leader fails while its successor cannot hear it, traces wait up to 5 s longer. ([SD4](sd4-partial-cuts-between-nodes.md))
- Without a load balancer, a receiver's stop counts as a kill, so a rolling restart makes traces wait up to 40 s. Declare `--balanced` or `--sender-retry` if they are true. ([360](360-drain-without-a-balancer.md))
- Without `--failover` or `--sender-retry`, a receiver that is lost and not replaced at the same address makes all traces wait about 24 s, and marks them, for ten minutes. `etg reconfigure` ends that at once. ([71](71-receiver-not-replaced.md))
- During a `helm upgrade` that changes the settings, traces can take 14 s to reach the backend. This has no test. ([1181](1181-backend-waits-in-a-helm-upgrade.md))
- If receivers fail one after another while senders still retry, the waits add up, to `--sender-patience` at most. Declare `--sender-retry` if it is true, or leave a minute between restarts. ([157](157-waits-add-up.md))
- After several outages of all receivers in a row, traces can wait 13 s beyond the stated 55 s, and some get a needless `receiver_outage`. After replies were lost for long, that is 40 s, while the status says `flowing`. ([1086](1086-waits-outlast-the-last-outage.md))
- If requests to the bucket take 100 ms, the loss of an assembler or of the leader adds up to 1.5 s to some traces' waits, which can pass 10 s, and more under load. Use a bucket in the same region, or give assemblers `--standby`. ([70](70-takeover-on-a-slow-bucket.md))
- At 2M spans/s on a bucket with 15% failing and no fault, traces waited up to 12.2 s at the backend in one run of three, on a busy host. Collectors and assemblers then take about a fifth more CPU than in version 14. Only the benchmark `target-incident` shows it. ([The runs](../cost-of-the-incident.md))
- On a bucket with a long tail and a busy machine, traces waited up to 12 s when an assembler was lost in a surge, and 14 s without a fault if usual requests took 150 ms. ([872](872-waits-on-a-long-tail.md))
- With OTLP in Kafka, restarting all collectors soon after an earlier time without any makes traces wait up to 45 s and a reach. If there was a gap before, they are marked `near_gap`. Restart a few at a time, or declare `--sender-retry`. ([310](310-restart-soon-after-another.md))
- With nothing declared, one failed receiver makes traces wait up to 49 s if any request comes 20 s late, or 70 s if the leader is lost too. Declare a `--failover`. ([1241](1241-one-receiver-costs-over-35-seconds.md))
- While a bucket takes 1 s for each request, receivers refuse nothing, but traces have waited up to 72 s, and a Collector with a timeout of 3 s sends some requests again. ([Writes in flight](../writes-in-flight.md))
- On a bucket of 100 ms, losing two leaders within seconds has made traces wait 22 s. ([1244](1244-faults-in-succession-on-a-slow-bucket.md))
- In simulations, a receiver that was silent for 18 s made a trace wait 49 s. ([1104](1104-two-delays-in-fresh-seeds.md))

## Delays under load

| What happens | Workaround | Test |
|---|---|---|
| Without any fault, `--keep-slower-than` has delayed error traces to 11 s, at 150,000 traces a second on nodes of 64MiB | Shorten the lookback | NP8, which allows 15 s |
| Without any fault, a busy Collector whose hosts' clocks are spread over a minute delays all traces to 20 s | Set those clocks | NG10 |
| So does a busy forwarder whose own source falls behind, by up to a minute for each request in flight | | NI3 |
| So does a Collector on a slow link of its own. The page shows the traces meanwhile | | NR3 |
| After one upload is broken off, all traces of that connection wait up to 25 s, also those that begin later | | X41 |

- With files and a bucket of 100 ms, traces have waited up to 23 s around a killed collector. The check `time-slow-bucket` shows it, and it is not traced.
- With senders that export every few seconds and name no SDK in their `User-Agent`, all traces now and then wait up to 20 s without any fault, for "a sender whose spans arrive later than usual". ([FE17](../check-of-early-sending-and-keeping.md#findings))
- If a sender's link loses packets, and its receiver has no other sender without losses, all traces can wait 75 s. This has no test.
- On a busy machine, `etg status` has said `backlog` long after a fault. The check `bucket-brownout` shows that, and is not yet listed as an expected failure.
- At 2M OTLP spans/s with a fifth of the traces failing and no fault, 29% waited over 10 s in one run of six, and up to 15.7 s. Only the benchmark `real-burst` shows it. ([The runs](../cost-of-version-14.md))
- At 2M spans/s, a fifth of the traces timing out or failing 30 s late [misses the 10 s](../time-in-version-16.md). ([76](76-bursts-wait-too-long.md))
- All traces wait for the slowest sender, and [twice](sq4-trace-waits-for-a-queue-twice.md) if they have a span in its queue. Keep each Collector under 100,000 spans/s. [The runs on many machines](../beyond-one-machine.md) have the figures.
- On a disk of 15 MB/s, the waits of late errors grow without end. The collector's file of indexes is probably the cause, as it is read and written under the cache's lock. This has no test.
- In ten minutes with 15% of 2M spans/s failing, a third of those by timeouts, waits on such machines grew to 8 minutes. Taking over a shard in such an incident has taken 73 s. Both known causes are fixed. It was not run again at that rate. ([1200](1200-held-traces-are-decoded-again.md))
- After the loss of a zone with 15% failing, traces wait [longer than 35 s](../time-in-version-16.md). Only a benchmark shows it. ([1201](1201-late-spans-after-a-lost-zone.md))
- An error trace waits behind a backlog of sampled traces: up to 40 s after a pause of 50 s, with 25,000 sampled traces a second on an assembler of 96 MB. ([The runs](../collapse.md#what-is-left))
- When jobs with over a million spans between them fail at once, other traces wait: 13 to 21 s for 200 jobs of 6,000 spans, on one assembler of 96 MB. Add assemblers. ([35](35-many-large-traces.md))
- A request of 290,000 tiny failing traces takes an assembler about 2 s. One every 8 s makes other traces wait 9 to 12 s. In a file or Kafka, one delays them to 20 s, and six to a minute. Limit untrusted senders' batches, or add assemblers. ([36](36-tiny-failing-traces.md))
- In the simulation, records of 1 MB hold the output up for over 30 s if collectors can keep only 2 kB of indexes, which is far below the smallest budget. If the log keeps saying "the call took too long", give collectors more memory. ([156](156-large-records-and-tiny-limits.md))
- A trace that keeps gaining late spans slowly costs an assembler more. This has no failing test. ([AS11](as11-renewals-pile-up.md))
- To follow 385,000 failing spans a second, `etg cat` needs three free cores for lines and about eight for trees, and an export to one Kafka broker needs several `--shares`. This has no failing test.
- In a simulated burst on a slow bucket, collectors fetch one segment of the log 3.3 times, where three are allowed. That costs requests. ([The entry](segment-of-a-burst-is-fetched-again.md))
- On a bucket, a Collector without `batch` can send only as fast as its ten requests in flight allow, and then its queue refuses spans. Batch them. This has no test.

## Other

- Beyond [the room for what is learned](../../crates/hold/README.md#lessons), some traces keep waiting for the hold: those with an excuse that found no room, and all messages or timeouts if queues or proxies were forgotten. This has no test.
- About one fresh seed of the simulator in 300 fails, mostly by a needless mark, a stall or a log that is trimmed late. Some are not traced, and have no test. ([The traced seeds](vs2-late-trimming-in-fresh-seeds.md))
- Each late child that nothing announces makes ten other traces wait for the hold. ([RV3](rv3-one-late-child-holds-all-traces.md))
- If between a fifth and a third of some failing spans get a late child, it is a matter of chance whether their other traces wait for the hold. They are not marked. ([FE8](fe8-follow-up-learned-by-chance.md))
- A trace that has lost spans to the lookback can wait for them until its hold ends. ([1243](1243-trace-beyond-the-lookback-waits.md))
- A collector that stands in for another reads whole blocks of several megabytes for single old spans. That costs only reading. ([181](181-whole-old-blocks-are-read.md))
- Policies that ask for more than the cluster can do delay error traces, unless they are [shed](../../crates/policy/README.md#shedding). Add collectors and assemblers, keep less, or give `--shed`. In its first minute, that keeps as little as a third of what the cluster could do. ([982](982-always-sample-delays-errors.md))
