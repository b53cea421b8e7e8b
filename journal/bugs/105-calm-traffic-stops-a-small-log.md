# 105. Calm traffic can stop a log of a very small size

**Status:** partly fixed
**Known issue:** If a `--log-size`, or the log's disk, holds less than a reach and 4 s of the peak traffic (10 s by default), the intake stops without any fault. A burst or a fault that fills a larger log stops it too, until an operator acts or [its pin expires](d7-full-log-outlasts-the-patience.md). Nothing acknowledged is lost, and `etg status` says what to do. Raise the size, or give none.

**How it showed.** In 4 of 100 seeds whose log holds 12 to 60 s of their mean traffic. The frozen one has 70 kB, and gets 66 kB within 5 s.
**Cause.** No block can be dropped before it is owned, which takes a reach, as an error of its traces may still come. So no design can take more than its size within a reach. After that, the block waited for a checkpoint of the tables, and for three windows that pass the news on. That took up to 4 s in a log that was too small for the lookback, and up to 12 s in one that just held it. Once a request is refused, the log is pinned for its retry, and a log so small then stops.
**Fix.** While the log has under 15 s of headroom, every cut makes a window, every window a checkpoint, and every plan a trim. A block is gone 2 to 3 s after it is owned. What is left are logs that hold a reach, but not those seconds. Letting a request wait for room before it is refused was tried, for 1 to 4 s. The frozen scenario then passes. But a refusal is also what pins the log, so a log that is overfilled goes on dropping its oldest blocks while requests wait. At each of those lengths, a trace in `a_full_log_of_any_size_…` lost an acknowledged span that it has now. A stop that loses nothing is the lesser evil, so that was undone.
**Cost.** More windows and checkpoints while the log is nearly full. A log of 10 to 13 s now shortens the lookback, like any larger one, where it used to stop. So the size of 250 kB in `a_full_log_of_any_size_…` no longer fills, and is now held to what 300 kB is. Both must now refuse nothing. Plans have a new, optional field.
**Tests.** `cargo test -p etg-sim --test scripted calm_traffic_does_not_fill`. `cargo test -p etg-sim --test frozen least_documented_size` shows that a reach and 4 s of the peak are enough. The frozen `calm_traffic_stops_a_small_log` passes since [cuts ask the receivers](../calls-for-news.md), which takes about a second off those. The limit remains.
