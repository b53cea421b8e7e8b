# 105. Calm traffic can stop a log of a very small size

**Status:** open
**Known issue:** With a `--log-size` that holds well under a minute of traffic, the intake can stop without any fault. Nothing is lost. Raise the size, or give none.

**How it showed.** In 4 of 100 seeds whose log holds 12 to 60 s of their traffic. The frozen one has 70 kB.

**Cause.** Not diagnosed. Probably a reach of traffic and the time between two trims do not fit.

**Fix.** Not tried.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen calm_traffic_stops_a_small_log` is a known failure.
