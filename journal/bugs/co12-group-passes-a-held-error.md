# CO12. The Kafka group `etg` is ahead of an error whose trace is held

**Status:** fixed

**Found by** an independent check of the connectors.

**How it showed.** The offset was 43 s beyond an error that was not output.

**Cause.** It went by the finished windows, and a window finishes while its traces are held.

**Fix.** While traces are held, the offset stays at the first error from the window on that made the table's oldest row.

**Cost.** The lag now includes the hold. The planner does not know the row's partition, so every partition with a later error lags too.

**Tests.** `program`: `kafka::retention::the_group_stays_before_an_error_whose_trace_is_held`.
