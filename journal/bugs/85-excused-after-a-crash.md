# 85. After a peer or a caller has crashed, traces whose spans come late are partial and unmarked

**Status:** open
**Known issue:** If a peer crashes, hangs or is slower than the hold in ten failing traces, and has answered in no failing trace for a day, `etg` stops awaiting its spans. Much the same holds for the killed caller of an endpoint. If those spans then come more than a reach late, traces are output without them and with no mark, until the late spans have revoked the excuse: 11 of 60 traces for a peer, and 25 of 60 for a caller. The spans are in `etg cat --late`, and a longer `--reach-time` gets them into their traces.

**How it showed.** An independent check sent 15 failing traces whose callee never came, and then one a second whose callee came 10 s late. It did the same
with parents. For callees this is a regression: before the fix of [69](69-needless-holds.md), all 60 were whole. Late parents were always left out
before the fix of [23](23-late-parent.md).

**Cause.** Only failing traces teach. In them, a peer that has crashed looks like one that sends no spans, and a killed caller like one from outside.
An excused end is neither awaited nor marked. A late span counts against the excuse, but its own trace is out by then, as are those that were due meanwhile.

**Fix.** Late spans were made to count. Before that, all 60 traces were partial, and the excuse never ended. Not tried: learn from a sample of healthy
traces too, which show that the peer or the parent usually comes, and give no excuse then. To mark every trace with an excused end would be simpler, but
brings back the needless marks of bug 69. A peer that has never sent a span in any trace cannot be told from a silent one.

**Cost.** None yet.

**Tests.** `cargo test -p etg-sim --test scripted is_awaited_or_marked_after` runs two known failures, one for a callee and one for a parent.
Both have healthy traces with the span, and demand that the slow trace is whole or marked.
