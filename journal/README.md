# Journal

Why `etg` is built as it is. Each entry has the problem, the options, what was measured, and the wrong guesses.

## Ten decisions to read first

Older entries use older words, and the later entry of two on one subject describes today's code. [ARCHITECTURE.md](../ARCHITECTURE.md) explains the terms.

1. [No shuffle](no-shuffle.md). Spans stay where they were read, and only error IDs and wanted spans travel. That is why nothing is routed by trace ID.
2. [No leader election](no-leader-election.md). The store's "create if absent" decides each window, so two leaders do no harm.
3. [Cut, index, plan](cut-index-plan.md). The output is a function of stored plans and replayable streams, so any node can redo any work.
4. [The log of requests](segment-log.md). Receivers make their own replayable streams in a folder or a bucket, so users need no Kafka.
5. [When a real trace is over](when-a-real-trace-is-over.md). Real SDKs led to the quiet period of 6 s, and to waiting for spans that are visibly missing.
6. [Which spans to await](which-spans-to-await.md). What usually comes decides whether a trace is marked, and what comes late decides how long it waits.
7. [A table of traces](table-of-traces.md). Each shard folds over the plans, so a window costs only what is new in it. [A rewrite](new-shard.md) was slower.
8. [One model of the senders](sender-model.md). Every wait and mark after a fault follows from recorded facts and the operator's declarations. It now also [follows each sender's progress](senders-progress.md).
9. [A version covers formats, and no rules](versions-cover-formats.md). Old stores stay readable, and fixed bugs need not be kept for them.
10. [Simulation](simulation.md). The real nodes run under faults from a seed, with a checker for each promise.

[Beyond one machine](beyond-one-machine.md) explains why the target is not met. [What is open](open-work.md) lists the unfinished work, and [the full list of limits](limits.md) the fine print of the guarantees.
The rest of this page lists all entries by subject.

## The baseline

Tag `baseline`, commit 8d53eb6, is what later changes are measured against. These are its figures from
`etg bench backlog sale burst`, with 16 streams and 64 collectors on 32 cores. They are single runs, on a machine that
was doing other work too. Every answer was right.

| | Spans | A second | CPU-s a million | Times `wc -l` | Wait: p50, p99, max | Between nodes | Largest node |
|---|---|---|---|---|---|---|---|
| `backlog` | 50M | 14.08M | 0.535 | 7.5 | | 0.63% of the streams | 71 MB |
| `sale` | 120M | 1.99M | 0.426 | 7.4 | 0.27, 0.40, 0.48 s | 0.60% | 21 MB |
| `burst` | 120M | 1.99M | 1.001 | 18.4 | 0.45, 0.71, 1.09 s | 21.5% | 127 MB |

## Finding whole traces

- [No shuffle](no-shuffle.md): spans stay where they were read, and only error IDs and wanted spans travel.
- [When a trace is whole](when-a-trace-is-whole.md): when every stream is a reach past it. We wait, and never guess on a timer.
- [The window rule](window-rule.md): a trace belongs to the first window that owns one of its error spans.
- [Windows by time](windows-by-time.md): time is what the planner saw, by a clock that can only run slow.
- [The reasons for the limits](reasons-for-the-limits.md): why no design can lift some, and why the others were chosen.
- [Late spans](late-spans.md): lateness follows from the plan like all else, and the horizon is 30 s by default.
- [When a real trace is over](when-a-real-trace-is-over.md): when nothing has arrived for 6 s and no span is awaited. Modelled on real SDKs.
- [Changing the settings](reconfigure.md): a log of requests in the store, and the larger of old and new until the old has passed.
- [Settings one by one](settings-one-by-one.md): a command changes only the settings that it names.
- [What a trace is called](what-a-trace-is-called.md): learning decides only how long it waits. Proxies, delayed jobs, open ends that were excused, and why learning is not made faster.
- [Which spans to await](which-spans-to-await.md): every span has a signature, what usually comes decides the mark, and what comes late decides the wait.
- [Whole traces, measured](whole-traces-measured.md): the real program on real SDKs, beside `tail_sampling`, and what holding costs.
- [Where to hold a trace](where-to-hold.md): in the assemblers, as a list that each window hands on to the next. The next entry replaces it.
- [A table of traces](table-of-traces.md): with a reach in time, each shard is a fold over the plans, and a window costs what is new in it.
- [Taking spans in batches](taking-spans-in-batches.md): how a trace gets spans from earlier parts, with no request of its own.
- [One model of the senders](sender-model.md): plans record faults, and every wait and mark follows from those and from what an operator declares.
- [Saving held traces](saved-rows.md): a takeover need not pull them again, and a small log need not cut them short.
- [Keys and prefetching](keys-and-prefetching.md): one key for each trace, compressed pulls, and steps that overlap their waits.
- [Shards that drift](shards-that-drift.md): a record is decompressed once for all shards, pings are shared, and indexes spill to disk.
- [Old blocks](old-blocks.md): a burst whose errors come late, each resource once in a page, and a leaked ID.

## Reading

- [Cut, index, plan](cut-index-plan.md): why the engine was rebuilt, and the choices within it. Older entries describe the first engine.
- [Measuring the rebuilt engine](engine-measurements.md): CPU before and after, the fault runs, and Kafka's waits and backlogs.
- [A benchmark for the target](benchmark-for-the-target.md): a bucket with a long tail, full batches, three readers and dollars, with the baseline of 8895fbfb.
- [One judge for the lab](one-judge.md): five comparisons became one, and where each old check is now.
- [Who drives the reading](who-drives-the-reading.md): the planner asks, and collectors do nothing unasked.
- [OTLP in place](otlp-in-place.md): records are walked, never decoded, and wanted spans are copied out as items.
- [Kafka](kafka.md): our own fetch requests, as a consumer library reads ahead by itself.
- [An async Kafka client](async-kafka-client.md): one request to each broker, requests that can be dropped, and OAuth.

## Faults

- [No leader election](no-leader-election.md): the store's "create if absent" decides each window.
- [A long lookback](long-lookback.md): old blocks are searched through merged indexes, which are saved in the store. The table of traces has replaced them.
- [Takeover](takeover.md): a late call is also sent to the next node, with no heartbeats.
- [A busy assembler is not a silent one](busy-assemblers.md): probes have their own thread, a needless takeover is given up, and a slow assembler is kept out.
- [Catching up](catching-up.md): a backlog keeps its times by sightings, and a lost horizon is read again once, by all.
- [Finding nodes](finding-nodes.md): an ordered list of names, read again from the configuration file.

## The store and its readers

- [Formats that last](formats-that-last.md): one version for formats and rules, structs that can grow, and upgrades under load.
- [The OTLP receiver](receiver.md): it validates with the collectors' own decoders, and evicts slow senders rather than wait.
- [`etg up` with no flags](laptop.md): defaults that depend on `--store`, what it takes when idle, and first figures for the receiver's CPU.
- [The log of requests](segment-log.md): numbered segments that are created only if absent, with floors in the names of empty objects.
- [A log that carries its index](indexed-log.md): collectors fetch in two rounds, and idle connections are kept while memory allows.
- [Moving thousands of senders](moving-senders.md): connections are retired at a steady rate, in a drain and behind a balancer.
- [Idle gRPC connections, and the receiver's time](idle-connections.md): 15,000 fit because the library keeps none that is idle. Its CPU time has no large saving left.
- [The status without its store](status-without-store.md): a verdict within 3 s, whatever the bucket does.
- [Traces wait for their own senders](exposure.md): each record notes its connection, and the evidence goes through the log.
- [Following the senders' progress](senders-progress.md): all traces wait for a steady sender that is late or silent, and no cause is diagnosed.
- [The gate for waiting on senders](senders-gate.md): a silent SDK holds only its own traces, and a failover no longer lasts as long as its queue.
- [A receiver's fault is an outage](receiver-outages.md): reports in the log, a clock that stands still, and when traces are marked.
- [Giving something up](giving-up.md): one command for lost segments, parts and windows, and why a part records its gaps.
- [A full disk](full-disk.md): a reserve, and the order in which writers give way.
- [Following forwarders](forwarders.md): only its own return ends the wait for a silent Collector, and a queue shows by the trend of its age.
- [One sender must not harm the others](harmful-requests.md): a limit on expansion, a mark for one trace only, and rate limits for the log.
- [Memory budgets](memory-budgets.md): one heap for all threads, and freed memory is returned near the budget.
- [A slow bucket](slow-bucket.md): the waits came from requests that were made one after another, in every step.
- [Calls are for news](calls-for-news.md): a cut asks the receivers and reads one object, and a write is followed by two reads.
- [The wait until a plan](the-wait-until-a-plan.md): six causes of long waits on a bucket, traced cut by cut.
- [Few, large receivers](few-large-receivers.md): uploads beside the writer, an interval that follows the load, workers, and full batches in one step.
- [The longest waits without a fault](waits-without-a-fault.md): they came from false queues and slow writes, and not from the bucket's tail.
- [Writes in flight](writes-in-flight.md): the next segment beside the last check, a bucket that takes a second, and fewer reports and reads.
- [Hedged requests](hedged-requests.md): a slow request to a bucket is sent again after the p95, and a create is told from its own copy by metadata.
- [A bucket](bucket.md): its conditional write is tested at the start, and receipts keep a repair from changing a trace.
- [Retention](retention.md): record a floor, then delete.
- [Exporters](exporters.md): readers of the store with a bookmark, which for Kafka is in the same transaction.
- [Files that rotate](files-that-rotate.md): a map in the store says which files make up each stream, and no timeout decides what is read. Also patterns, and several topics.
- [Accounting for the bytes of files](accounting-for-files.md): span IDs identify a file, one function decides what becomes of its bytes, and the leader stores the map.
- [Input that cannot be used](unusable-input.md): a torn record halts, and a skipped one marks the traces near it.
- [Retention waits for the exporters](retention-behind-exporters.md): a checkpoint is a pin, and what is refused for good is copied aside.
- [The index](index.md): `etg query` first kept one SQLite file of its own, outside the store.
- [The index in segments](index-in-segments.md): it is now built on many threads, points into the parts, and is kept in the store.
- [The page's CPU](pages-cpu.md): spans are skimmed, terms are sorted, and removals leave the memory.
- [Dividing the indexing](dividing-the-indexing.md): processes claim the parts of a burst, and pass their rows on through the store.
- [Classes on the page](classes-on-the-page.md): sampled, slow and dropped traces, and which are a fair baseline.
- [Failure rates](failure-rates.md): a group's traces as a share of the span metrics, and the critical path.
- [Grouping](grouping.md): groups by origin, peer and cause; incidents against the calm before them; what is different; notifications.
- [The page](page.md): the first screen takes no click, and the build needs no bundler.
- [A status that sees both ends](status-of-both-ends.md): readers report through the store, a bad trace is set aside, and bounds count blocks.
- [The oldest error](oldest-error.md): one number that rises whatever is wrong.
- [Reading a Collector's policies](policies.md): evidence that adds up, triggers, limits without a clock, and how the engine uses them.
- [Retention by class](retention-by-class.md): pages of their own for sampled traces, under a second low watermark.
- [When policies ask for too much](shedding.md): triggers as load, shedding, and what policies cost.
- [Span metrics](span-metrics.md): one sum from each collector, request IDs against copies, and checkpoints by the leader.
- [One way of testing a span](testing-a-span.md): rules and policies compare what an attribute means, and JSON in other forms is rewritten before the walk.

## Checking and measuring

- [A version covers formats, and no rules](versions-cover-formats.md): why the rules of older versions went, and how a cluster is swapped.
- [The first checks of version 16](check-of-version-16.md): what seven independent checks found, and the leads that are left.
- [When the version rises](when-the-version-rises.md), and [repairing what other rules have made](repair-under-other-rules.md).
- [What the fixes of version 14 cost](cost-of-version-14.md): no CPU, but the longest wait with OTLP has passed 10 s.
- [What the fixes of version 15 cost](cost-of-version-15.md)
- [Simulation and fuzzing](simulation.md): the real nodes from a seed, on tokio's paused clock.
- [Fresh seeds](fresh-seeds.md): each sweep of all kinds and twists, and what it found.
- [Undoing the fixes](undoing-the-fixes.md): each fix of lost data was switched off, and its test had to fail.
- [The default deployment in the simulator](simulated-deployment.md): real receivers and a real log, senders that retry, and checkers on cost.
- [Realistic traffic](realistic-traffic.md): generated OTLP comes from simulated SDKs, and matches real captures in size and batching.
- [A span's CPU](cpu-a-span.md): where it goes, what made it less, and what did not.
- [Inflating a batch twice](inflating-twice.md): what samples cost in a Collector's full batches, and the CPU of each encoding.
- [Four trade-offs](trade-offs.md), built both ways: an index beats keeping bytes, and the smaller side's fingerprints travel.
- [Against the Collector](against-the-collector.md): CPU, memory and lost traces beside OpenTelemetry's tail sampler.
- [Many machines](many-machines.md): 32M spans a second, and the sale on Kafka through faults, with the runs that went badly.
- [The first independent checker](first-checker.md): what it found, and the twin of each scenario now that it is deleted.
- [The independent checks](independent-check.md): every promise held against a record made from outside, twice over.
- [The last independent check](last-independent-check.md): a third, of the finished program, which first found a deposed Kafka leader cutting traces short.
- [Checks of holding and receiving](checks-of-holding-and-receiving.md): two more from outside, which found seven faults.
- [A check of the table](check-of-the-table.md): faults on separate machines, two wrong answers that are fixed, takeovers that starved the output, and two repeats.
- [A check of the fixes](check-of-the-fixes.md): the saved promises, held against the last commits from outside.
- [A check of senders and upgrades](check-of-senders-and-upgrades.md): declared senders, retention behind exporters and upgrades in place, from outside.
- [A check of the new data path](check-of-the-data-path.md): receivers' calls, shards, span metrics, shared exporters, the page and sampled traces, from outside.
- [A check of policies and readers](check-of-policies-and-readers.md): the rewritten documents, exports of both classes, throttled Collectors and standbys, from outside.
- [A check of everything](check-of-everything.md): all outside checks in one run, rolling upgrades, fuzzing, and what other systems' documents say.
- [A check of the new features](check-of-the-new-features.md): rotation, joining, routing, steady senders and the swap to version 15, from outside, with ten findings.
- [A check of early sending and keeping](check-of-early-sending-and-keeping.md): both under faults, `--early` through a long wait, and regressions that the older checks show.
- [A check of version 15](check-of-version-15.md): a part of the outside checks after the last fixes, with no lost or partial trace, but needless marks and longer waits.
- [The documents, run as written](documents-run-as-written.md): each command and example, one trace in four readers, and the remedy for each standstill.
- [Tried by a stranger](tried-by-a-stranger.md): ARCHITECTURE.md, the tutorial and a migration, with the wrong answers and the stumbles.
- [A security review](security-review.md): what was attacked, what gave way, and what held.
- [The lab](lab.md): benchmarks and checkers are a program of their own, on one harness.
- [Stalls](stalls.md): a black-box test for each stall of the first engine, and the causes and cures of four in the second.
- [The split of the crates](split-of-the-crates.md): `core` and `cluster` became thirteen, along the imports that they had.
- [Exporting sampled traces](exporting-sampled-traces.md): the assembler decides what goes out, a limit that is shared among kinds of failure, and thresholds.
- [Routing and tenants](routing-and-tenants.md): an exporter remembers its choices by window, and each tenant has a limit of its own.
- [A tenant is a destination](tenants-as-destinations.md): a lane for each tenant, places before copies, and when retention may pass a refused one.
- [Sending early](sending-early.md): some snapshots are pieces, and the table marks what they have had, so that an exporter remembers no trace.
- [Keeping by ID](keeping-by-id.md): requests in the store, a record for each trace, links, and resending what was not exported.
- [Parallel export](parallel-export.md): pages and batches on threads, many requests in flight, and shares among processes.
- [The size of the engine](engine-size.md): what was simplified after the rewrite, and what was not worth it.
- [Changed fault tests](changed-tests.md): an independent reading of each test that was changed after it had failed, and their restoration.
- [What the fixes have cost](cost-of-the-fixes.md): longer waits after faults, a larger log, and the benchmarks before and after.
- [Earlier measurements](earlier-performance.md): waits and CPU of the engines up to bfd119b.
- [Early bugs](bugs.md): those that were fixed up to bfd119b, and what found them.
- [Bugs](bugs/README.md): an entry for each since then, with its cause, its fix, what that cost, and its test.
- [The chart](chart.md): settings with two writers, old values, generated secrets, and runs on a real Kubernetes.
- [Migrating old stores](migration.md): copying the output, and reading the old lookback again without repeating it.
- [A bucket's credentials](bucket-credentials.md): renewing them in the background and after a rejection, Google's external accounts, and soft deletion.
- [Redacting attributes](redaction.md): why receivers do it, and on the wire format.
- [One queue for all tests](test-queue.md): where CI's time went, declared cores, and why neither nextest nor shared brokers.
- [The release build](release-build.md): where its time goes, what was saved, and how the packages are made.
- [Running the shards](running-the-shards.md): errors grouped by shard, threads, the number of shards, and open windows.
- [From the plan to the stored part](plan-to-part.md): compression on several threads, publishing in a pipeline, and where a step's time goes at 2M spans/s.
- [An assembler's CPU time](assemblers-cpu.md): a replay of a run's plans, resources that do not fit the pool, surveys on several threads, and what stands in the way of two floors.
- [A long incident](long-incident.md): why it fell ever further behind, surveying on other threads, and one bound for all replies that are fetched ahead.
- [Standbys](standbys.md): what a takeover costs under load, and a second table for each shard.
- [Our own decoders](own-decoders.md): what users would lose without those for zstd and snappy.
- [The collapse after the loss of a zone](collapse.md): indexes in a file, small windows, learning that gives way, and waves in pieces.
- [Why collectors took a quarter more CPU with threads](collectors-cpu.md): fewer threads, and buffers for each.
- [Receivers that answer pulls](receivers-answer-pulls.md), and few large nodes: both are cheaper, and both make traces wait longer. Also fewer reads and pings.
- [12M spans a second](twelve-million.md): the target on many machines.
- [A new shard](new-shard.md): it was slower than the table, which stays.
- [Where the time goes](where-the-time-goes.md): at 12M the machines are idle, and wait for the slowest of them.
- [What the sale and the incident cost on a bucket](cost-of-the-incident.md): shorter waits than in version 14, and more CPU in the cluster.
- [The figures of version 15](figures-of-version-15.md): each aim as met or missed, beside the release, the first engine and the Collector.
- [Why the incident takes more CPU than in version 14](the-incidents-profile.md): the rule for holding, a flat profile, and guesses that gained nothing.
- [A slow receiver](slow-receiver.md): it cost more than a dead one, and now drains without stopping.
- [A slow machine](slow-collectors.md): nodes measure their own starvation, and the leader excludes the worst.
- [A file for opened records](spilled-records.md): a slow window no longer caps the throughput.
- [Pulls by purpose](pulls-by-purpose.md): only owned blocks are fetched and opened whole.
- [Waiting for queues](waiting-for-queues.md): what the wait on a slow bucket and after a lost zone consists of.
- [Releasing a wave](releasing-a-wave.md): the limits of deciding and of the exporter.
- [The highest rate](highest-rate.md): 2M to 6M on many machines, too few shards, and a loss of power.
- [Where the time goes in version 16](time-in-version-16.md): at 2M spans/s, before and after the work on growing waits.
- [Beyond one machine](beyond-one-machine.md): what gives first in version 16, from 3M spans/s up.
- [The caps](caps.md): every limit between a request and the output, and what happens beyond it.
- [Incidents as facts](incidents-as-facts.md): why an incident is stored, and what ends it.
- [Traces that lack spans, and the alerts](provisional-traces.md): why delayed spans fired alerts, and which held traces count.
- [Counting slow traces by profile](slow-profiles.md): exact figures for each cause of slowness, without knowing what is usual.
- [Heard stretches](heard-stretches.md): which times count as evidence of calm.
- [Joining](joining.md): how nodes find each other through the store, and come and go under a running leader.
