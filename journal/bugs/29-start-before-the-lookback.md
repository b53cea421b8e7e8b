# 29. A trace whose start has left the lookback is called complete

**Status:** fixed

**How it showed.** A job ran for 3.5 minutes and queued a message, whose consumer ran as long and failed. The trace lacked the job's first spans, and had no mark.

**Cause.** `began_before_lookback` asked only whether one span was longer than the lookback.

**Fix.** It also marks a trace with a span that began, by its duration and its time of entry, more than a lookback before the first error. No two clocks are compared. The spans themselves need a longer `--lookback`.

**Cost.** None. The simulator's `other_marks_are_truthful` has the new definition, in both directions.

**Tests.** `cargo test -p etg-sim --test scripted marks::a_trace_whose_start_has_left`
