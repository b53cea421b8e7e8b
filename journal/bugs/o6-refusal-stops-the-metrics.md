# O6. One refused request stops all later span metrics

**Status:** fixed

**Found by** an independent check against the Collector's behaviour.

**How it showed.** One service had 1,000 span names of 2,100 bytes. The request had 4.8 MB, and a Collector got no metrics of any service, in any round.

**Cause.** Requests were cut by the number of series alone, and a round ended at its first failure. Series never expire, so every round failed at the same place.

**Fix.** A request is halved while it has over 2 MiB, or is refused for a reason that may lie in its series. A round that must end, as when the receiver asks for a pause, has the next one begin behind that request.

**Cost.** About twenty more requests in each round for each refused series, up to 200 refusals.

**Tests.** Those of `otlp::metrics_round` in `etg-export`.
