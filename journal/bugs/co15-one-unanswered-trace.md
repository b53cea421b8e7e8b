# CO15. One trace that gets no answer holds up all others

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** The backend never answered a request with one certain trace. All others waited for over 120 s.

**Cause.** The request was repeated and then halved in line with new traces, at one timeout a step. Batches behind it also kept their places in the window after they were accepted.

**Fix.** An accepted batch frees its place at once. A request that fails after 5 s or more has *stalled*, which covers a gateway's 504 too. If a later one was accepted, it is set aside without another attempt.
A stalled request is sent again in 32 groups at once, so 1,024 traces take two rounds instead of ten.

Two other ways were weighed on paper. Halving beside the new traces would still cost the batch's good traces a timeout for each step. A shorter timeout for the search would double traces at a backend that is only slow.

**Cost.** While a request hangs, the checkpoint stays behind it, so a crash repeats up to one timeout of traces. A backend that is silent through overload gets one batch again as 32 small requests.

**Tests.** `program`: `export::stalls::new_traces_go_on_while_a_request_hangs` and `the_traces_around_one_that_gets_no_answer_wait_for_few_timeouts`.

**What remains.** If nothing later is accepted while the request hangs, as just after a start, new traces can wait for two timeouts. The fix caused [NX1](nx1-set-aside-traces-starve.md) and [NX7](nx7-pause-ignored-behind-a-hang.md).
