# 191. Traces do not wait for senders that only one receiver hears, and refuses

**Status:** fixed

**How it showed.** In the fresh seed 6071000396. For 94 s, one receiver was dead, one refused every request, and the packets of two reached no sender. A trace was output after 43 s, marked, and three of its seven spans became a late record.

**Cause.** As in [bug 163](163-only-a-refusing-receiver-is-reached.md), a receiver without connections cannot notice that its packets are lost. The planner allowed only for a failover to it, although the refusals went on and it accepted nothing.

**Fix.** If a failed receiver still refuses requests after 10 s, and no other has accepted any since it failed, that is a total outage, for up to five minutes. If the failed one is silent too, nothing shows that there are senders, and the guarantees' limit for a sender that cannot open a connection applies.

**Cost.** If the only active senders stay with a refusing receiver although they could reach another, traces wait for as long as they do, up to five minutes, and then for their backoff. They used to come out after 35 s. Any request that another receiver accepts ends that. Plans have new fields.

**Tests.** `cargo test -p etg-sim --test scripted while_one_receiver_refuses`.
