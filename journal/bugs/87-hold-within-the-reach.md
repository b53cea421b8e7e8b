# 87. A hold that is no longer than the reach cuts a growing trace

**Status:** fixed

**How it showed.** In an independent check, after `etg reconfigure --reach-time 12s` beside `--hold 10s`. With a reach of 4 s and a hold of 4 s, a trace had 5 of its 27 spans, and with a hold of 5 s all.

**Cause.** `Settings::can_hold` was false for such a hold. That made no difference while the hold ran from the first error, but since the fix of bug 4 it runs from the last span.

**Fix.** Every hold above zero counts, and as at least the reach. Only without a lookback does such a hold still change nothing, as a trace is held for no longer than the greater of the two after its first error.
The simulator's checkers had the same rule, and now demand the longer wait.

**Cost.** With such a hold, a growing trace now waits until it is over, for up to a lookback.

**Tests.** `cargo test -p etg-sim --test scripted although_the_hold_is_no_longer`
