# CO7. One span that is "too large" throttles the exporter for good

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** A backend refused one attribute with "400 attribute value too large". All later requests had 2,366 bytes, and went one at a time. At 1,000 spans a second, 3,570 of 6,000 good traces were missing 30 s after the last.

**Cause.** An answer about one trace was applied to all. Each halving lowered the size of all requests, and nothing raised it. Likewise, a trace that was set aside took turns with new ones. So a `Retry-After` for it, or a timeout, stopped all others at each of its retries, for ever.

**Fix.** The size is lowered only if every span of the refused request is then accepted in smaller ones (`export/src/otlp/size_limit.rs`). That alone would leave a backend's one bad moment in force for good, so the lower size lasts 5 s, and up to a minute if it is found again.
What is set aside is sent beside the new traces, with pauses and a size of its own.

**Cost.** A backend whose real limit is below `--request-size` refuses a few requests each minute, and a warning is logged. Setting that flag avoids it.

**Not covered.** Until a trace is set aside, the search for it still goes before new traces, which is slow if the backend never answers for it (CO15).

**Tests.** In `export::failing`: `spans_that_are_called_too_large_do_not_shrink_the_requests_of_others`, `requests_grow_again_once_the_backend_takes_larger_ones` and `a_pause_that_the_backend_asks_of_a_trace_that_is_set_aside_holds_no_other_back`.
