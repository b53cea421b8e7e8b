# OP14. `etg verify` never reads sampled traces

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** With all 222 lost, it said that the store is complete.

**Cause.** It read only the sections of the error traces.

**Fix.** It reads the sampled ones too, and fails if one is missing or damaged. The reference knows no policies, so they are not compared with the streams.

**Tests.** `cargo test -p etg --test program verify_reads_the_sampled_traces_too`.
