# 85. After a peer or a caller has crashed, traces whose spans come late are partial and unmarked

**Status:** partly fixed
**Known issue:** `etg` learns which spans come from the failing traces, and from a sample of 1 to 20 others a second. If a caller, a consumer or a peer that replies is in none of those for a day, or since the start, and its spans are then lost in ten failing traces, it is taken to send none. If they then come more than a reach late, traces lack them and have no mark, until the first is a late record. This concerns what is rarely called under heavy traffic. The spans are in `etg cat --late`.

**How it showed.** An independent check sent 15 failing traces whose callee never came, and then one a second whose callee came 10 s late: 11 of 60 were partial and
unmarked. It did the same with parents (25 of 60). For callees this was a regression by the fix of [69](69-needless-holds.md). A hold that was shorter than a callee's delay did the same.

**Cause.** Only failing traces taught. In them, a peer that has crashed looks like one that sends no spans, and a killed caller like one from outside.
An excused end was neither awaited nor marked.

**Fix.** Three things.

- Each table follows a sample of the healthy traces, beside its steps (`cluster/src/assembler/table/sampling.rs`). A peer or a consumer that has answered in it is not
  excused for a day, and a parent is not while over a quarter of the sample have it. The sample can only prevent an excuse.
- A peer is excused only if some call to it has got a reply. Timeouts alone say nothing about whether it sends spans.
- If an endpoint has had a parent within a day, and most of its traces still lack one, these are prompt but are marked `not_awaited`. The first late parent brings that about too.

One case cannot be decided. If no span of a caller, or of a peer that replies, has come for a day, then the input is the same whether it sends none or has crashed
each time. One case demands that traces do not wait and are not marked (bug 69), and the other that they are. So the traces that are due before the first late span is
read still lack it.

Another could be: the sample may have missed the spans that did come. An independent check showed that with one such call among 5,000 traces a second, in a cluster that had just started (11 of 40 partial). To look at all healthy traces would mean to join all spans, which
the design exists to avoid. To mark every trace whose excuse the sample has not confirmed would mark for good the whole traces of any silent peer that only failing traces call. That is bug 69 again.

**Cost.** Collectors open 4 to 64 more records a second, and an assembler keeps about 1 MB for the sample. A capture of Java and Go services with 3,235 failing traces scores the same before and after: 61 are partial and unmarked, 164 are whole and marked `hold_expired`, none has the new mark, and 91 of the 2,333 after the first 90 s wait over 10 s. The failing traces of a peer that has never replied to anything wait for the hold, however many they are, unless
it is named with `--silent-peer`. So do those from outside, at an endpoint whose healthy traces come from inside. An endpoint whose callers are mostly outside has all those traces marked, if it also has one inside. Plans have more verdicts, up to the same limit.
The new mark and verdict raise the store's version to 7 and the protocol's to 10. `a_late_callee_revokes_the_excuse_of_its_peer` now earns its excuse by replies, and not by timeouts.

**Tests.** `cargo test -p etg-sim --test scripted learning::`, and `lab/checks/receivers/run target/release/etg peer-crashes caller-crashes peer-slower-than-hold`.
`learning::a_peer_that_the_sample_has_missed_…` is a known failure.
