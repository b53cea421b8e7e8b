# 171. After a restart of everything, a clock that is behind cuts traces short

**Status:** open
**Known issue:** Only wall clocks measure a time in which all of `etg` was down. If a receiver's clock is then behind by about that time, as on a machine that boots before its clock is set, senders get too little time for their retries. Traces of that time can lack spans and have no mark. Most of those spans are in `etg cat --late`. Start `etg` only once the clock is set, as with systemd's `After=time-sync.target`.

**How it showed.** In two of about 2,500 random scripts of an independent check. All nodes were down for a minute, and the new receivers had other clocks. In one a trace was partial and unmarked. In the other, with a
lookback of 20 s, a marked trace lacked an acknowledged span for good.

**Cause.** The length of an interruption is the longer of what planners have seen and what the receivers' clocks say. No planner ran, so the outage got only the 20 s of a failover, and counted as too short for a mark.
A planner's clock shortens the wait for producers of files and Kafka likewise ([111](111-outage-that-nobody-sees.md)).

**Why it is not fixed.** No fix was tried. A clock that has gone back could count as the longest outage. One that has merely stood still can be told from a quick restart only by waiting for the longest backoff after each.

**Tests.** `cargo test -p etg-sim --test scripted restarted_with_a_clock_that_is_behind` is expected to fail.
