# NX4. Paging across two servers misses traces

**Status:** partly fixed

**Found by** an independent check of the exporters and the page.

**How it showed.** While late errors moved traces, 10 of 193 lists that went on at another server missed or repeated one, with `may_skip` false.

**Cause.** A move bears the time at which one server indexed it, and was compared with the time at which another began the list.

**Fix.** A cursor names the index at which it was begun, and any other says `may_skip`. The page then warns, also if nothing has moved.

**Tests.** `two_servers_page_alike_through_traces_that_failed_in_one_instant`.

**What remains.** Such a list can still miss or repeat a trace that has moved. An exact answer was not tried. It needs a place in the output in each cursor and each move, for each family and for its merging of late records.
