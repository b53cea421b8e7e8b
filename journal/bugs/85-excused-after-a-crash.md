# 85. After a peer or a caller has crashed, traces whose spans come late are partial and unmarked

**Status:** fixed

**How it showed.** An independent check sent 15 failing traces whose callee never came, and then one a second whose callee came 10 s late: 11 of 60 were partial and
unmarked. It did the same with parents (25 of 60). For callees this was a regression by the fix of [69](69-needless-holds.md). A hold that was shorter than a callee's delay did the same.

**Cause.** Only failing traces taught. In them, a peer that has crashed looks like one that sends no spans, and a killed caller like one from outside.
An excused end was neither awaited nor marked.

**Fix.** Three things.

- Each table follows a sample of the healthy traces, beside its steps (`cluster/src/assembler/table/sampling.rs`). A peer or a consumer that has answered in it is not
  excused for a day, and a parent is not while over a quarter of the sample have it. The sample can only prevent an excuse.
- A peer is excused only if some call to it has got a reply. Timeouts alone say nothing about whether it sends spans.
- If an endpoint has had a parent within a day, and most of its traces still lack one, these are prompt but are marked `parent_not_awaited`. The first late parent brings that about too.

What is left cannot be decided. If no span of a caller, or of a peer that replies, has been seen for a day, then the input is the same whether it sends none or has crashed
each time. One case demands that traces do not wait and are not marked (bug 69), and the other that they are. So the traces that are due before the first late span is
read still lack it. For a rare endpoint under heavy traffic, the sample may have missed the spans that did come.

**Cost.** Collectors open 4 to 64 more records a second, and an assembler keeps under 0.5 MB for the sample. The failing traces of a peer that has never replied to anything wait for the hold, however many they are, unless
it is named with `--silent-peer`. An endpoint whose callers are mostly outside has all those traces marked, if it also has one inside. Plans have more verdicts, up to the same limit.
The new mark and verdict raise the store's version to 7 and the protocol's to 10. `a_late_callee_revokes_the_excuse_of_its_peer` now earns its excuse by replies, and not by timeouts.

**Tests.** `cargo test -p etg-sim --test scripted learning::`, and `lab/checks/receivers/run target/release/etg peer-crashes caller-crashes peer-slower-than-hold`.
