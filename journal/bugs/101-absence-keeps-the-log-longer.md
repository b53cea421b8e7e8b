# 101. While a receiver is absent, the log is trimmed a few seconds late

**Status:** fixed

**How it showed.** Two of 600 seeds with receivers missed the simulator's limit on trimming, by 7.5 and 8.7 s. None had before [bug 100](100-backoff-after-a-lost-receiver.md) was fixed.
**Cause.** In an absence a span may be 17.5 s late, so blocks are owned that much later. A new row's lookback was counted from 17.5 s before the first unowned block, which counted that time twice. And on quiet streams the planner took up to 12 s to hear of the checkpoint that lets it trim.
**Fix.** In an absence, the lookback counts from when the row's own error can have been due. On quiet streams, the window that reports a checkpoint follows a second after the one that makes it.
**Cost.** None.
**Tests.** `cargo test -p etg-sim --test frozen absence_keeps_the_log_longer`. Since [bug 163](163-only-a-refusing-receiver-is-reached.md), its last segments may be kept longer, so the test that fails without the fix is `cargo test -p etg-sim --test scripted no_longer_while_another_accepts`.
