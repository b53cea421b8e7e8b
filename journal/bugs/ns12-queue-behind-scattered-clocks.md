# NS12. A queue is not awaited if its hosts' clocks differ widely

**Status:** fixed

**Found by** an independent check of the fix of NI3.

**How it showed.** With clocks 20 to 60 s apart, up to 256 of 740 traces were partial and unmarked, also before that fix.

**Cause.** A queue shows only in the median lag of 15 requests, which such clocks move by more than a short queue does.

**Fix.** A track whose lags are scattered gets a twin, which judges each request by the lowest lag of the last 32 (`receive/src/sender_queues/fastest_clock.rs`). That lag keeps belonging to one clock, and a queue raises it like any other.

**Not chosen.** Measuring each request against the usual lag of its resource. Hosts can share a resource, as they do in the case.

**Cost.** About 3 kB for each track with several clocks.

**What remains.** Such a queue is seen from 1.5 s and the time of 64 requests on. Below about 14 requests a second, that is more than the default reach.

**Tests.** `cargo test -p etg-receive nor_do_a_few_clocks`, and the case NS12.
