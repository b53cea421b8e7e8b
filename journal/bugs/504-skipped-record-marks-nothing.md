# 504. A skipped record leaves traces partial without a mark

**Status:** fixed

**How it showed.** In an independent check, a valid record of over 16 MiB had one span of a failing trace. The trace was called complete.

**Cause.** Only a span with a readable trace ID could mark its trace.

**Fix.** Blocks count their skipped records, and traces that look back to such a block are marked `near_gap`. The status has a warning. Since [901](901-long-record-loses-its-spans.md), a record is no longer skipped just for its length.

**Tests.** `program`: `a_record_that_is_skipped_marks_the_traces_near_it_and_shows_in_the_status`.
