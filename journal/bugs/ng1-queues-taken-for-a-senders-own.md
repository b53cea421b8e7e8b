# NG1, NG7, NG8. A queue that is taken for its sender's own cuts traces short

**Status:** fixed

**Found by** an independent check of the fixes for receivers.

**How it showed.** Children were queued at one sender while their failing roots came from another. Traces were partial and unmarked: 64 of 100 behind a slow link (NG1), 23 of 40 behind a forwarder whose workers react unevenly (NG7), and 18 of 50 where a slow link spaced small requests (NG8).

**Cause.** The fixes of [NR3](nr3-a-senders-own-slow-link.md) and [NI3](ni3-a-senders-own-lag-delays-all-traces.md) ended the wait for a queue if another sender got through, or if the requests came evenly. Neither shows that no trace has spans in it.

**Fix.** Both exemptions are taken out.

**Cost.** The delays of NR3, and of NI3's forwarder, are back.

**Tests.** `a_queue_is_awaited_although_its_requests_come_evenly` and `a_collector_behind_a_slow_link_…` in `cargo test -p etg-receive`.
