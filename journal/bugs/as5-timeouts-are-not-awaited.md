# AS5. Common timeouts are not awaited

**Status:** fixed in version 14

**Found by** an independent check of the assembly.

**How it showed.** A call of Python's `requests` timed out after 50 ms, or a call with the status 200 timed out while it read the body. The trace left without the callee's span, and was called complete.

**Cause.** Only `error.type`, a status code or a length of 100 ms made a call abandoned.

**Fix.** A failed call's status message and its exception events are read too. They count unless the callee has answered with a failure, which they would only quote. Words with a slash are left out, so that a URL with `/cancel` says nothing. Redaction keeps the conclusion in `etg.ending`.
The same threshold hid a proxy's 504 after 50 ms. A proxy's report of a timeout is now believed after 10 ms.

**Options not taken.** Awaiting every failed call would hold each refused connection for a minute, and mark it. Without any threshold for proxies, so would a gRPC channel's instant repetition of `i/o timeout`.

**Cost.** A call that timed out before it was sent, such as on a context that had expired, now holds its trace for the hold and has it marked. That was already so if it had an `error.type`.

**Tests.** The hold's `a_timeout_is_read_from_the_status_message_and_from_exceptions`, and the receiver's `a_timeout_that_only_a_masked_exception_tells_of_is_kept`.
