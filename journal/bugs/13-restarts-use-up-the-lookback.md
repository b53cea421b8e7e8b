# 13. Receivers that restart during an outage use up the lookback

**Status:** fixed

**How it showed.** With a lookback of 20 s, acknowledged spans were in no output after a few restarts.
**Cause.** Each new process began a new outage, which let the clock run for 10 s more. The lookback went back by one outage only.
**Fix.** It follows overlapping outages back for the 300 s for which a Collector retries.
**Cost.** The log is kept for that much longer.
**Tests.** `cargo test -p etg-sim --test frozen restarts_use_up_the_lookback`.
