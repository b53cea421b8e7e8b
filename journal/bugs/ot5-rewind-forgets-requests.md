# OT5. A rewind forgot confirmed requests of `etg keep`

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** Five kept traces were in windows whose plans were lost. After `etg accept-gap`, the error traces came again, and those five did not.

**Cause.** A request is deleted once a plan lists it, and a rewind put none back.

**Fix.** A rewind stores the requests again. It takes them from the plans that it sets aside, and for a lost plan from the records of its parts. If both are lost, so is the request.

**Test.** `gaps::a_trace_that_was_kept_on_request_is_kept_again_when_its_windows_are_planned_anew`.
