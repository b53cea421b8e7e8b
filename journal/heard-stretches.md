# Calm is a set of heard stretches

**Problem.** [Stored incidents](incidents-as-facts.md) were followed from look to look, with one number for the end of the last fault. That is right for a server that looks every second. One that was away learned of a calm and of a later fault in the same look,
and could not tell their order ([NR6, NR11](bugs/nr4-alerts-after-their-fixes.md)). The usual rate depended on the looks too (NR5), and `etg groups` ignored faults.

**Decision.** The plans say when senders may have been kept out, and for how long the logical clock stood still. A server keeps all those stretches (`diagnosis/src/hearing.rs`), and saves them with its incidents. The time between them is *heard*. Then:

- An incident's silence is the longest heard stretch since it last grew.
- A later surge continues it only if a fault came first, and no heard stretch had settled it by then. That also holds for two surges that one look finds.
- The usual rate counts each heard second once (`diagnosis/src/usual.rs`).

| Option | Why not |
|---|---|
| Divide all of a group's traces by the heard seconds | Senders that queue deliver the traces of a fault. Ten minutes of one stuck sender in a store of twelve would give six times the rate, and hide incidents |
| Keep the start of the last fault beside its end | Two restarts during one absence bring the bug back |
| Read every plan while catching up | A reader leaps over quiet windows, and a quiet day has tens of thousands |
| Go by the plans that have error traces | A plan forgets a fault after a lookback, and the hole in an incident has no such plans |

These were judged on paper. So a follower that is behind reads plans at most 30 s apart, by a binary search, until 90 s after each last error trace or fault (`query/src/follow/quiet_windows.rs`).

**Cost.** Not measured. Catching up reads up to about 15 more plans for each pause of over 30 s between error traces. The saved incidents have up to 128 faults and as many stops. After a receiver's failure, alerts also wait until a sender that was stuck has caught up.

**What remains.** The plans have the length of a stop only as far as it is certain. If the whole cluster moves to other machines in an incident while no server runs, that may be told as two.
