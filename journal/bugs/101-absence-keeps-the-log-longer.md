# 101. While a receiver is absent, the log is trimmed a few seconds late

**Status:** open
**Known issue:** While a lost receiver is not replaced, the log of requests keeps segments for up to 9 s longer than it otherwise would at most. It costs only that much room, and a replacement ends it.

**How it showed.** Two of 600 seeds with receivers missed the simulator's limit on trimming, by 7.5 and 8.7 s. None had before [bug 100](100-backoff-after-a-lost-receiver.md) was fixed.

**Cause.** Inferred, and not traced. That fix lets a span be 7.5 s later during an absence, which lengthens the lookback and the hold by as much.

**Fix.** Not tried. If that room is needed, the limit is wrong, and is to be replaced by one that allows for an absence.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen absence_keeps_the_log_longer` is a known failure.
