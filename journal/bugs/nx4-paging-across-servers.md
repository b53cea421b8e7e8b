# NX4. Paging across two servers misses traces

**Status:** partly fixed

**Found by** an independent check of the exporters and the page.

**How it showed.** While late errors moved traces, 10 of 193 lists that went on at another server missed or repeated one, with `may_skip` false.

**Cause.** A move bears the time at which one server indexed it, and was compared with the time at which another began the list.

**Fix.** A cursor names the index at which it was begun, and any other says `may_skip`. The page then warns, also if nothing has moved.

**Tests.** `two_servers_page_alike_through_traces_that_failed_in_one_instant`.

**Second fix.** A cursor also names how far its index had read the output. Another server loads each error trace that has late records from there on, and finds its time of failure without them.
Snapshots are replaced at the same place in the output on every server, so those moves bear that place too. The test is `a_list_that_goes_on_at_a_new_server_has_the_traces_that_have_moved`. The moves of snapshots have none.

**What remains.** It is not exact for sampled traces, if the first server had yet to merge a late record, if the second is behind or has restarted, or beyond 1,000 late records or a second of loading. So `may_skip` stays true.
The test that is expected to fail is `query::paging::a_list_that_goes_on_at_a_new_server_has_a_sampled_trace_that_has_failed`. Three exact answers were weighed on paper, and the second fix mends the first of them:

| Option | What it lacks |
|---|---|
| Each cursor and each move names a window of the output | A server that starts later merges a trace with all its late records at once, and so never learns where the trace was in between |
| The other server lists every trace that has changed since the list began | It misses none only once it has caught up with the first, and then repeats traces |
| A trace never moves | A late error that is earlier than the first must move it, as the list and the groups' counts go by the time of failure |
