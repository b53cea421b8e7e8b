# 87. A hold that is no longer than the reach cuts a growing trace

**Status:** open
**Known issue:** If `--hold` is no longer than `--reach-time`, it acts as `--hold 0s`. A trace that is still growing is then output one reach after its first error, with a mark, and its further spans become late records. Keep the hold longer than the reach.

**How it showed.** In an independent check, after `etg reconfigure --reach-time 12s` beside `--hold 10s`. With a reach of 4 s and a hold of 4 s, a trace had 5 of its 27 spans, and with a hold of 5 s all.

**Cause.** `Settings::can_hold` is false for such a hold. That made no difference while the hold ran from the first error, but since the fix of bug 4 it runs from the last span.

**Fix.** Not tried. Let every hold above zero count. The simulator's `hold_expiry` has the same rule, and must change with it.

**Cost.** None yet.

**Tests.** `cargo test -p etg-sim --test scripted although_the_hold_is_no_longer` is a known failure.
