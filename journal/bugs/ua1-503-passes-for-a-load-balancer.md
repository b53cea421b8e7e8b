# UA1. A pod's 503 passes for a load balancer's, and its trace is partial without a mark

**Status:** fixed

**Found by** an independent check of [which spans to await](../which-spans-to-await.md).

**How it showed.** A peer that usually sends its server span answered 502, 503 or `UNAVAILABLE` within 5 s. If that span was late or lost, the trace lacked it and was called complete.

**Cause.** Such a call had no open end, since a load balancer may have answered. The two cannot be told apart, but that forces only a choice, and the choice put promptness before whole traces.
The same held for a 504 within 10 ms, for a connection that broke within 100 ms, and for Envoy's own span of such a request.

**Fix.** These calls await their peer's span like any reply. Their waits are tallied under a second signature of the peer, which always counts as answered. So the existing rule for waits in vain is all that can change its verdict, and the planner needed no change.

| Option | Why not |
|---|---|
| Count them as plain replies | A load balancer's 503s would end the wait after the peer's own 500s, and each late span of the peer would make all 503s wait for ten more minutes. A peer that is down would also teach that it sends no spans |
| Tally the second signature with its true answers | One prompt span of a pod would make it "answered". Either that never ends the wait, or ends it although later spans are late |
| Mark at once, and never wait | It loses spans that waiting brings, as in [NY4](ny4-usual-peer-refuses.md) |

**Cost.** Whole traces with a load balancer's 503 are marked, unless Envoy's flags or the message say that no connection was made. A wait is known to be vain only when it ends, so those of an outage's first minute wait for the hold.
A 503 counts towards its peer's share only if it has its span, which overstates the share of a peer that sends few.

**What remains.** A failure without a status, within 10 ms and with no word of a connection, is taken for the caller's own. Otherwise every open circuit breaker would mark its traces.

**Tests.** The simulator's `undecided::*503*`, of which three failed without the fix, and the hold's `interceptions`. The case NA7 with `demand=mark` runs the program.
