# 85. After a peer or a caller has crashed, traces whose spans come late are partial and unmarked

**Status:** fixed, except for a rare span that looks like common ones, for which no fix is possible

**How it showed.** An independent check sent 15 failing traces whose callee never came, and then one a second whose callee came 10 s late: 11 of 60 were partial and
unmarked. It did the same with parents (25 of 60). For callees this was a regression by the fix of [69](69-needless-holds.md). A hold that was shorter than a callee's delay did the same.

**Cause.** Only failing traces taught. In them, a peer that has crashed looks like one that sends no spans, and a killed caller like one from outside.
An excused end was neither awaited nor marked.

**Fix.** Nine things.

- Each table follows a sample of the healthy traces, beside its steps (`cluster/src/assembler/table/sampling.rs`). A peer or a consumer that has answered in it is not
  excused for a day, and a parent is not while over a quarter of the sample have it. The sample can only prevent an excuse.
- A peer is excused only if some call to it has got a reply. Timeouts alone say nothing about whether it sends spans.
- If an endpoint has had a parent within a day, and most of its traces still lack one, these are prompt but are marked `not_awaited`. The first late parent brings that about too.
- An excuse is unconfirmed until enough traces that were drawn at random have lacked the span, and its traces have that mark too. A failing trace counts as drawn if its key is one that the sample would have taken.
  So a peer that only failing traces call is confirmed in the end, and at once under light traffic. Without this, an independent check had 11 of 40 traces partial and unmarked, when the sample had missed the one healthy call among 5,000 traces a second.
  In that case those 11 are now marked. They are still partial, and the first late span makes the other 29 wait and be whole.
- Enough is 300, or ten while the sample takes every trace. At first it was always ten, which missed a span that comes in a tenth of the traces in one case of three. For ten minutes after it has failed to examine a trace as a whole, or after a takeover, the sample does not count as
  taking every trace. An independent check found the second case. A healthy trace counts only if it was followed for the whole hold, and not if it was dropped for room or because the sample thinned. When room is short, a random share of the traces stays to the end. Before, the oldest went,
  so large traces could hide a consumer that was slow in every one of them. To get 300 in good time, the sample takes its most while an excuse is unconfirmed, and in a store's first minute.
- A span that has come just once or twice is stored in the plans too, so that a new leader knows of it. An independent check found that it did not. Such verdicts are stored within a minute, and are the first to go beyond 4,096.
- No trace is left out for its size. At first those with over 128 spans in a block were, and so were spans of over 64 kB. The smaller traces then confirmed the silence of a peer that sent its span in every large one.
  A large trace now counts as one pick for every 128 spans. One that the sample cannot keep whole, which takes 512 to 4,096 spans by the number of assemblers, is examined a piece at a time.
  Whatever it seems to lack then, or beside a span that is too large to pull, is unconfirmed until 300 further traces have lacked it.
- The sample is also stratified by the answering span. The index of each record and block names one trace for each service, kind and name of a span that calls, serves, sends or consumes (`core/src/index/examples.rs`). While the sample is thinned, a table
  looks at one such trace an hour for each of those, a reach after it has entered, and again after the hold if it lacked a parent (`cluster/src/assembler/table/rare.rs`). Only its answers count. So a span that is rare by its own service or name is found even if it comes just once.
  A shard takes 128 traces at first and then one a second, and one service and kind at most one in 16 s, and the last turns are kept for a service and kind that has had none for an hour. So names with IDs in them cannot use up the first turn of another service, but a rare name of a known service competes with them. An independent check found that 17 such groups took every turn before that. No more than 16 blocks and 4,096 spans of such a trace are read.
  A look whose trace lacks the other span for good is made up for only by the next hour's.
- A look stays until its answers are in a part. At first one that failed was not made again, and a takeover lost the sample of its last seconds: an independent check had 4 of about 150 scripts partial and unmarked by that.
  Now a failed look is repeated every reach while its blocks last, and up to 256 traces that the random sample could not pull get a look too. Parts store the sample's answers, and checkpoints the looks that are left.
  A new table takes the examples of the blocks that it lists again, and of all others for ten minutes, also under light traffic. That finds an answer whose call only the lost table had. A table that has looks left asks for windows, so quiet streams do not hold them up.
  The first version made two tests fail. Its lookups delayed the windows after a takeover on a slow bucket, so looks now give way for a reach. And it read a backlog again for the picks that it had lost there, so those get a look only if no examples were being taken. Nor does a pending trace get one.

One case cannot be decided. If no span of a caller, or of a peer that replies, has come for a day, then the input is the same whether it sends none or has crashed
each time. One case demands that traces do not wait and are not marked (bug 69), and the other that they are. So the traces that are due before the first late span is
read still lack it.

That repair goes through the postings. So it failed if a takeover fell between a call and an answer that came over a lookback later, or between a span and a parent that makes no example, such as a root.
Checkpoints now have the outlines of such traces, up to 128 spans, and the next table's sampler goes on with them (`assembler/src/table/followed.rs`). Only their answers count. That takes up to 12 kB in a checkpoint, and covers all of them only under light traffic.
Taking all excuses for unconfirmed after a takeover was not built, as `a_peer_whose_silence_the_sample_has_confirmed_…` forbids those marks.

An independent check of 600 scripts with up to three faults lost the answer seven times, when the saved tables were damaged or rolled back in those seconds. Those scripts were not kept. [One way](other-latencies.md) in which two rebuilds in a row lost it is fixed.

What is left otherwise is a span that has come, but only in healthy traces that were not sampled, and that other spans look like: its endpoint also serves the calls to another peer, or its service has too many names. If it comes in a share *p* of the traces, *n* of them miss it with a chance of (1 − *p*)ⁿ, and the sample goes on after the 300th.

| The span's share | Missed by 10 | Missed by 300 |
|---|---|---|
| 1 in 10 | 35% | Under 10⁻¹³ |
| 1 in 40 | 78% | 0.05% |
| 1 in 100 | 90% | 5% |
| 1 in 1,000 | 99% | 74% |

So whatever the share, a trace with a confirmed excuse has such a span with a chance *p*(1 − *p*)ⁿ of at most 0.12%. It was 3.5%.

No sample can close that gap in general. Take 12,000 healthy calls to a peer, and as many server spans that answer other calls, and let one of them answer a call to that peer in one run of two. A design that leaves that pair out sees
the same in both runs, so it marks the traces of both or of neither. It must therefore match every call with every server span, or never stop marking. To tell whether two sets of IDs have a member in common takes memory in proportion to their size, even with hashes or by chance,
so no stratum and no sketch of a fixed size can do it. Both were built and measured:

| Attempt | The known failure | Why it was undone |
|---|---|---|
| Follow every healthy trace | Passes | At 50,000 spans a second, an assembler with a budget of 64MiB took 286 MB and not 45 MB, and assembler and collectors took five times the CPU. That grows with the traffic times the hold, so no budget holds. Moving it to disk means joining all spans, which the design exists to avoid |
| Never confirm an excuse by a thinned sample | Passes | It brings the marks of bug 69 back for good, and `a_peer_whose_silence_the_sample_has_confirmed_…` fails. With the capture below at ten times its rate, 20,500 of 32,350 failing traces were marked `not_awaited`, and 20,056 of those were whole. The mark would say nothing, and no trace became whole by it |

A sample for each signature was weighed too. It finds rare peers sooner, which the mark covers, and misses a rare span of a common one just the same.

**The label.** Such a trace is no longer called complete, but says from whom it has no span: see [what a trace is called](../what-a-trace-is-called.md). The rest is a limit, since a span cannot be awaited if it looks like one that never comes.

**Cost.** Collectors open 4 to 64 more records a second, and an assembler keeps about 1 MB for the sample. A capture of Java and Go services with 3,235 failing traces scores the same before and after: 61 are partial and unmarked, 164 are whole and marked `hold_expired`, none has the new mark, and 91 of the 2,333 after the first 90 s wait over 10 s. The failing traces of a peer that has never replied to anything wait for the hold, however many they are, unless
it is named with `--silent-peer`. So do those from outside, at an endpoint whose healthy traces come from inside. An endpoint whose callers are mostly outside has all those traces marked, if it also has one inside. Plans have more verdicts, up to the same limit.
Under heavy traffic, the whole traces of a silent peer or of an outside caller are marked until the sample has met 300 of their kind, and a new leader counts those anew. It takes about 60 traces a second at most,
so that can be hours or days for a rare one, unless it is named with `--silent-peer`. At 3,000 spans a second, an independent check had all 398 failing traces of an outside caller marked. With up to eight records a second it takes up to 64 picks a second, as those open no further record.
With ten copies of the capture at once, which is 130 traces a second, 5,029 of its 32,350 failing traces are marked `not_awaited` in those six minutes. With a confirmation by ten it was 1,240.
Under light traffic, an excuse that is first given within ten minutes of a takeover has its traces marked until then.
While any excuse is unconfirmed, collectors open the 64 records a second.
If more than about one in 300 of the traces that lack some span are too large for the sample to keep, its excuse is seldom confirmed, and the traces that use it stay marked unless it is named with `--silent-peer`. That raises the protocol's version to 12.
The examples make indexing slower, from 210 to 258 ns a span in protobuf and from 1,830 to 1,930 ns in JSON (`cargo run -p etg-core --example index_speed`, on the traffic of `etg generate`, without link-time optimisation). That is a tenth of a core at 2M spans a second.
Each takes 16 bytes in the log and in a collector, up to 64 KiB for a record or a block. A table remembers up to 3,700, and looks up postings for them at most twice in a reach. That raises the store's version to 10 and the protocol's to 13.
A checkpoint has up to 1,024 looks of about 15 bytes. For ten minutes after a takeover a table makes looks under light traffic too, which can add two windows in a reach on quiet streams.
Endpoints with an ID in their name can fill a plan's 4,096 verdicts once a minute. The new mark and verdicts raise the store's version to 7 and the protocol's to 10. `a_late_callee_revokes_the_excuse_of_its_peer` now earns its excuse by replies, and not by timeouts.

**Tests.** `cargo test -p etg-sim --test scripted learning::`, and `lab/checks/receivers/run target/release/etg peer-crashes caller-crashes peer-slower-than-hold`.
`learning::a_rare_span_of_a_common_endpoint_…` is a known failure.
