# 86. A whole trace of over 32,768 spans is marked `too_large_to_hold`

**Status:** open
**Known issue:** An OTLP trace of over 32,768 spans is marked `too_large_to_hold` even if nothing is missing. It is held for a missing root, but not for a late callee, consumer or other parent. Spans that come after its output are in `etg cat --late`.

**How it showed.** An independent check sent a job of 280,000 spans that failed at its end. It was whole and under the cap of 500,000, and had the mark.

**Cause.** The search for open ends keeps an outline of each span in memory, and so gives up beyond 32,768 (`Findings::is_unsearched`).
Such a trace is not known to be over, so `Row::decide` marks it.

**Fix.** Not tried. Search up to the cap, with the outlines sorted by span ID in a temporary file, as the spans of a large trace are. The links to such a trace are
needed too, and its row no longer knows them exactly. It will not do just to drop the mark, which would leave partial traces unmarked.

**Cost.** None yet.

**Tests.** `cargo test -p etg-sim --test scripted marks::a_whole_trace_of_forty_thousand` is a known failure. It also demands that such a trace with a late
callee is whole or marked, which holds today.
