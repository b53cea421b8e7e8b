# 234. Settings that are shortened during an outage cut short the traces whose spans it has held up

**Status:** fixed

**How it showed.** In an independent check: `lab/checks/receivers/run ETG --seed 384967507 all-at-once`. All nodes were down for 38 s, and 11 s into that the hold went from 90 s to 10 s. At the restart four held traces were output at once,
marked `hold_expired` only. Each lacked spans that were due before the change, and that its senders had retried 0.6 s earlier.

**Cause.** An outage extends only the waits that would run out after it has begun. By the new settings these had run out before, although they had in fact lasted until the change.

**Fix.** Plans record when the hold was last shortened, be it by way of the reach or the lookback. No hold runs out before that time, so an outage that is under way then extends it like any other.

The same was true of a trace without an open end whose reach was shortened, and of an error that arrived after its lookback was. So the planner now keeps the old reach in force until all spans are indexed that were due
before it adopted the change. It keeps the old lookback until the errors among them have their rows, including those of senders that may be stranded. A new planner goes on waiting, as the plans have the time of the change.

A full log gets the new values at once. It refuses the very spans that would be waited for, and a mistyped reach or lookback may be what has filled it. To shorten them then gives spans up, as `etg accept-gap` does, and those traces are marked.

**Cost.** A shorter hold releases its traces a cut later, or in an outage once the senders have caught up. A shorter reach or lookback applies about a second later, and `etg reconfigure` waits for that. In an outage it applies once the senders
have caught up, and a lookback up to five minutes later beside a failed receiver. The command then returns after 15 s, and says which settings are still in force. Whole traces that are released just as a shorter reach applies are marked `reach_shortened`. After an outage that can be most of those that it has held up. Plans have one more optional field.

**Tests.** `cargo test -p etg-sim --test scripted shortened_in_an_outage`.
