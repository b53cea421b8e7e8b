# 91. Without a lookback, `etg verify` calls traces misordered that were sent again

**Status:** fixed

**How it showed.** In an independent check with `--lookback 0s`, it called 43 sound traces misordered. Each had spans with one start time, and was sent again after it was output.

**Cause.** Such spans are ordered by stream and position. The reference let a later copy decide a span's place only if the store keeps late records.

**Fix.** With a reach in time, any copy may decide it, as the streams do not show which one entered first.

**Cost.** None.

**Tests.** `cargo test -p etg-reference identical_otlp_spans_count_once`, and `lab/checks/streams/run target/release/etg time-any seed=834830`.
