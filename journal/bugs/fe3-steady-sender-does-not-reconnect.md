# FE3 and FE4. A steady sender is not awaited if its receiver restarts as it is cut off

**Status:** fixed for Collectors

**Found by** [an independent check](../check-of-the-new-features.md), at 1c7037c8 and a load average of about 50 on 32 cores.

**How it shows.** Three real Collectors with their defaults send to two receivers. One Collector is cut off for 40 s. Both receivers restart during the cut, and are back within a second or two. Each run has about 690 failing traces.

| | The restart comes | Partial traces | Runs |
|---|---|---|---|
| | Never, or 10 s into the cut | None | 8, with other second faults too |
| FE3 | 0.3 or 0.5 s into it, by SIGKILL or SIGTERM | 62 to 93, **without a mark** | 5 |
| FE4 | 1.5 or 3 s into it | 78 and 75, marked | 2 |

A pause of all nodes for 4 s at the cut's start had the effect of FE4: 62 partial traces, and a silence that the plans call explained.
The missing spans are in late records. 436a3c48 behaves as in FE3, but promised nothing for steady senders.

**Cause of FE3.** The plans have no silence. The process that had the connection has ended before it could note one, and its successor knows no steady sender.
The failure's `back` is 0.6 s after its start, so `LostReceiver::stuck` ends one backoff later. That is before `MOVED_WITHIN_MILLIS`, when `planner/src/exposing/rules.rs` would expose the resources that have not come again.

**Cause of FE4**, by reading. `Faults::explain_silences` takes a silence that began up to 5 s before a failure as explained by it. Such a silence marks traces and adds no wait, although the receiver is back at once and the sender stays unheard.

**Fix.** Receivers note each Collector's address every 2 s. One that has delivered until a restart, and is heard nowhere once all senders have retried, is a silent sender that no failure explains (`planner/src/overdue.rs`).
After a quick restart that is known after 13 s, and the failover holds all traces for 20 s. All three cases are whole.

| Not chosen | Why not |
|---|---|
| Await each steady resource that does not come again | Some pod always exits just before a restart |
| Go by the address alone | Behind a proxy it changes. So one of its last four resources also ends the wait |
| Let such a resource end the marks too | Gateways behind a balancer share their resources, as an independent reading pointed out |
| Record the silence with the failure, and end it when the sender is heard | Every killed receiver would then mark traces |
| Await every sender that is no SDK | A job with an unknown `User-Agent` that ends just before a restart would cost two minutes |

**Cost.** A Collector that falls idle in the seconds before a receiver's restart, with all its resources, makes all traces wait up to two minutes and marks them for ten. No receiver gets a packet from it afterwards, just as if it were cut off.
At first so did one that exited. Receivers now note when a Collector closes a connection of its own accord. That still misses an exit whose note is not yet in the log, or one within 15 s after the receiver has had trouble.
[The limits](../../crates/senders/README.md#steady-senders) say which senders are not covered.

**Tests.** `lab/checks/scripts/run ETG FE3 FE4`, and `cargo test -p etg-planner senders::`

## Collectors that share an address

Behind a NAT, the others' notes hid the one that was cut off: 87 of 665 traces were partial without a mark (`shared=1`, on ce759fd7). Receivers now note each connection too.
One that has ceased with the restart is overdue if none of its last four resources comes within 15 s, and one of them had kept coming. All 698 traces are then whole.

Counting the connections from an address was rejected on paper, since a Collector on HTTP/1 has between one and ten.

**If they share their resources too, neither a wait nor a mark is possible.** Take two Collectors on HTTP/1 with one connection each, of which one is cut off while the balancer before them gives the other all further spans.
Then take one Collector that used two connections before the restart and one after it. Receivers get the same packets in both runs, until the cut ends. The second is an ordinary restart, after which no trace may be marked or wait for two minutes.

An independent reading found three more gaps, which are closed. A stall could skip the 8 s in which a Collector was judged. Only its last pause counted, and not its longest. And dead addresses could fill the table.

Another found that connections were also judged at an address that is not shared. If a node's only busy pod ended during a restart, all traces waited two minutes. Now another connection from the address must have been in use
at the same time, for other resources. And if the table of deliveries has overflowed since the restart, traces are marked and do not wait.
The needless wait remains where the address is shared, or where the notes of one Collector's connections happen to have no resource in common. Only unit tests have run since this change.
