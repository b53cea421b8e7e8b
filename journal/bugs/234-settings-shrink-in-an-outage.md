# 234. Settings that are shortened during an outage cut short the traces whose spans it has held up

**Status:** partly fixed
**Known issue:** If `etg reconfigure` shortens the reach in time or the lookback during an outage, or while the cluster is down, the new value also applies to spans that were due before the change and are still being retried. A trace can then lack spans that it would have had without the fault. It is marked `reach_shortened` or `lookback_shortened`. Shorten these only once `etg status` says that output is flowing.

**How it showed.** In an independent check: `lab/checks/receivers/run ETG --seed 384967507 all-at-once`. All nodes were down for 38 s, and 11 s into that the hold went from 90 s to 10 s. At the restart four held traces were output at once,
marked `hold_expired` only. Each lacked spans that were due before the change, and that its senders had retried 0.6 s earlier.

**Cause.** An outage extends only the waits that would run out after it has begun. By the new settings these had run out before, although they had in fact lasted until the change.

**Fix.** Plans record when the hold was last shortened, be it by way of the reach or the lookback. No hold runs out before that time, so an outage that is under way then extends it like any other.

**What is left.** The same is true of a trace without an open end whose reach is shortened, and of an error that arrives after its lookback was shortened. Both were reproduced, and no fix was built.
The reach and the lookback also decide what a log of requests may drop. To keep the old ones until an outage is over would keep a full log from being relieved by shorter ones, and a full log is such an outage.
A fix would have to tell those cases apart.

**Cost.** A shorter hold releases its traces a cut later, or in an outage once the senders have caught up. Plans have one more optional field.

**Tests.** `cargo test -p etg-sim --test scripted shortened_in_an_outage`. Those of the reach and the lookback are known failures.
