# RC2, RC5, KB4. A forwarder's refused or cut-off upload is not awaited or marked

**Status:** fixed

**Found by** an independent check of the intake, with real Collectors.

**How it showed.** After a receiver's restart, a Collector's batches got 413, or timed out again and again on a full link. Traces were partial, in one run 399 without a mark, and `etg status` said that nothing held output up.

**Cause.** A refusal for good left no note. An upload that was cut off held up only the traces of its own connection, and a sender that delivers nothing is never late.

**Fix.** A steady forwarder that gives up an upload of a second or more counts as silent from its start. A 413 marks the traces under way, and the status says so for ten minutes.

**Cost.** One timeout of a steady forwarder delays all traces by about 25 s, and marks them.

**Tests.** `traces_wait_for_uploads_that_are_cut_short` in `etg-planner`, `only_a_forwarders_upload_that_has_timed_out_is_noted` in `etg-receive`, and `program::one_sender::a_gateways_request_that_is_too_large`.
