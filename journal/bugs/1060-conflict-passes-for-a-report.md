# 1060. A conflict passed for a written report, and its receiver was forgotten

**Status:** fixed

**How it showed.** After unrelated changes to the timing, the seeds 6000000017 and 6000000177 never trimmed their logs. The plans knew three of the four running receivers, and took the fourth's senders for stranded.

**Cause.** In the first seed, the bucket answered a report's write with 409, which counted as success. The receiver deleted its earlier report, and so had none for half a second. A cut listed the reports just then.
All that it found answered their calls, so no cut listed again for five minutes. What the fourth acknowledged in that time would have been found that late.

**A wrong guess** was that a slow listing had missed both reports. Listing again after a receiver has vanished made both seeds pass, and was dropped once the cause was known.

**Fix.** A report is written again until it is known to exist.

**Test.** Those seeds are among those of `promises_hold_with_receivers` and `no_acknowledged_span_is_lost_or_doubled_and_a_full_log_drains`.
