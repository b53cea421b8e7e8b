# CL10. `etg keep --where --since` does not keep to its time

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** With a shortened lookback it kept 78 of 300 traces and succeeded. While the assembler was paused, `--since 5s` kept traces that were 40 s old.

**Cause.** The time was checked against the configured lookback, and then cut in silence. Spans that no plan had timed all counted as recent.

**Fix.** It fails if the lookback is shorter than `--since`. In a log of requests, it finds the first segment of that time by the segments' dates, with 2 s of slack.

**Tests.** `via_receiver::lookback::a_log_that_is_too_small_for_the_lookback_refuses_nothing`, and `export::keeping::a_condition_passes_over_what_has_entered_the_log_too_early_while_no_window_was_planned`.

**What remains.** Files and Kafka do not say when a record has entered. What came while the cluster was down may then be kept although it is older.
