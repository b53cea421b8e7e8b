# 86. A whole trace of over 32,768 spans is marked `too_large_to_hold`

**Status:** fixed

**How it showed.** An independent check sent a job of 280,000 spans that failed at its end. It was whole and under the cap of 500,000, and had the mark. Nor was such a trace held for a late callee or consumer.

**Cause.** The search for open ends kept an outline of each span in memory, and so gave up beyond 32,768. Such a trace was not known to be over.

**Fix.** Beyond that, each span gives a few clues about itself and its parent, which are sorted by span ID, in temporary files if need be (`hold/src/clues.rs`). Only a trace that is released at the cap while it grows fast
is not searched, and that has the mark by right.

**Cost.** One more sort for such a trace. It teaches nothing. It awaits two spans in vain that a smaller trace does not, and is then marked `hold_expired`: the parent of a server span behind a proxy, unless that endpoint is excused, and a
consumer whose parent is the request to the broker. So does one with links to over 32,768 of its messages.
At first those links were known by a Bloom filter. An independent reading found that one unread message in 50 to 300 then passed for consumed, and left its trace partial and unmarked. They are now kept exactly, in up to 512 KB more.
`a_leaked_id_in_a_backlog_…` demanded the false mark of its 480,001 spans, and now demands that they are whole and unmarked.

**Tests.** `cargo test -p etg-sim --test scripted marks::a_whole_trace_of_forty_thousand`, `cargo test -p etg-hold --lib sorted_clues`, and `cargo test -p etg-core --lib takes_no_message_for_consumed`.
