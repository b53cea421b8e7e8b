# 170. A short outage of files or Kafka within a takeover cuts traces short

**Status:** open
**Known issue:** With a reach in time, `etg` does not see an outage of files or Kafka that begins and ends while no assembler leads or no collector answers, if that lasts under 5 s. A producer that then rests before its retry can miss its trace, which has no mark. The spans are in `etg cat --late`. Lengthen `--reach-time` by your producers' first backoff and 5 s.

**How it showed.** An independent check of the fix of [111](111-outage-that-nobody-sees.md) played 5,000 random scripts of outages, with faults of the nodes near their edges. Six had partial traces, all by this.

**Cause.** Only a query for the streams' ends shows an outage. A time without one counts as an outage only from 5 s on.

**Why it is not fixed.** Waiting for a reach after every such time would fix it. But each takeover would then make traces wait for over 10 s, although the streams are nearly always healthy in it, and the tests of takeovers
demand those 10 s. No other way was tried.

**Tests.** `cargo test -p etg-sim --test scripted within_a_short_time_without_a_cut` is expected to fail.
