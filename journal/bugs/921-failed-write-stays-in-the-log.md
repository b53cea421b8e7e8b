# 921. A write that has failed but landed is neither read nor trimmed

**Status:** fixed

**How it showed.** With cuts put off by up to 400 ms in place of 250, the frozen scenario `takeover_needs_a_trimmed_part` ended with a segment that was never trimmed.

**Cause.** Reading the code found this way to it. A write failed although its segment had landed, and the next found the log full. When the log had room again, that counted as a write that had succeeded. So the receiver
answered that its end was exact, and no cut searched its slot until it wrote again. Nothing in that segment had been acknowledged.

**Fix.** An end is not exact while some write has had an unknown outcome.

**Test.** `a_failed_write_that_has_landed_is_found_although_a_full_log_has_had_room_again`.
