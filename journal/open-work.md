# What is open after version 12

In the order of harm. The [list of bugs](bugs/README.md) has each bug's cause and test.

1. **Wholeness.** In [two of three bursts at 2M spans/s](running-the-shards.md#at-2m-spanss), a few spans came as late records of unmarked traces. Slow acknowledgements reproduce that, by filling a Collector's own queue.
   The fix of [622](bugs/622-long-waits-for-senders-that-have-moved.md) lets a sender that fails repeatedly, and then moves within 25 s, leave partial traces with a mark.
   A record of over 16 MiB marks the traces near it, but its spans are lost. An independent reading suspects that saved rows are not restored under a lost plan's stand-in once policies have been on.
   Three seeds are untraced: 166071000006 cut a trace short with a mark, 138071000003 stalled, and 8000000007 once stalled with a changing number of shards. The fix of [620](bugs/620-copy-hides-the-lookback.md) covers neither retries older than the kept postings nor fast clocks.
   A disk that a backend's outage has filled does not always resume by itself ([105](bugs/105-calm-traffic-stops-a-small-log.md)).
2. **The page** opens only [the newest traces](bugs/1020-no-trace-opens-without-the-store.md) while the store is down.
3. Giant traces, floods of tiny ones, late errors and the CPU of collectors and assemblers are untouched.
4. **The target is not met.** Of six bursts at 1M spans/s on the long-tailed bucket, at 781726be, three had a longest wait of 9.5 to 10.6 s at the store, and three of 12.9 to 15.7 s. The slow ones are not traced.
   At 2M, the longest waits of three bursts at ba02d4b0 were 15 to 18 s. Nothing ran on several machines. 512 receivers collapsed on an overloaded machine, as each join [lists all reports and floors](calls-for-news.md). Idle and small clusters miss their costs.
5. **The model of the senders** has about 2,550 lines, against 1,802 before it. Waiting rows pin the plans. Bugs 157, 310, 360, 362 and 702 remain, and undeclared senders that are lost with their machine stall holds for the patience.
6. **Checks.** 2,672 fresh seeds ran, before the log's calls, the changing number of shards and the sampled class. The planted bugs apply, but were not run. `lab/checks/run` has not been run whole, nor the overload check since the last change to the receivers' queues.
   These changed checks have had no independent reading: those of the outside check that `lab/checks/REVIEW.md` lists last. Two fixes of takeovers with sampled rows have no test (bug 780).
   [The lab's one judge](one-judge.md) has had no independent reading.
7. **Policies.** Plans do not count triggers, so `always_sample` can delay error traces. The cost of policies and span metrics is unmeasured, and the status does not count each rule's matches. The limit on exports has been run at 100,000 spans/s only, and is one for all exporters. There is no retention by class, no dry run on live traffic and no fetching of any trace from the log. The chart takes no file of policies.
8. **Readers.** The page's [divided indexing](dividing-the-indexing.md) has not run with enough cores for 2M spans a second, and a flood of sampled traces delays error traces there. `etg cat --since` does not seek, and the tree, Parquet and conditions use one thread.
   Exporters miss the aim of 3 µs a span, and were not timed at 12M. Of the diagnosis benchmark, only the held-out third has a valid run with policies.
9. **Upgrades.** Nodes of version 11 all exit at the first write of a new one (bug 870). No run has had two releases from version 12 on. `etg migrate` has not met Kafka, a bucket or a large store. The own decoders for zstd and snappy are neither replaced nor justified.
10. **Packages and documents.** `cargo install --git` and a path prefix are untried, and the chart's presets fit the former nodes. The README and `docs/` are not rewritten, and have grown.
