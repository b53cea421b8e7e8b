# NF1. Opening a stream again loses other streams' error traces

**Status:** fixed

**How it showed.** In an independent check of US1's fix, a stream was ended and opened again. It then got a healthy span of each of 100 pending traces, and none of those was output. No release had this bug.

**Cause.** A span below the last early output's watermark showed that its trace was output then. That is false for a span which came only afterwards.

**Fix.** A reopened position is no such evidence, and plans name those positions for as long as they read any.

**Cost.** After a reopening, no trace is output early for one more reach.

**Tests.** `program`'s `reopened::a_span_at_a_passed_position_…`, and the check NF1.
