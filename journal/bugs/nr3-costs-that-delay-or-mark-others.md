# NR3, NR10. One sender delays or marks all traces

**Status:** NR10 is [partly fixed](nr10-exited-job-marks-all-traces.md). NR3 is [open](nr3-a-senders-own-slow-link.md)

**Found by** an independent check of the fixes for senders and alerts.

**How it showed.** A Collector on a slow link of its own made others wait 187 s (NR3). A job that had exited before its receiver went got all traces marked for an hour, and not for ten minutes (NR10).

**Cause.** These are the costs of the fixes of NQ1 and IN5. A receiver cannot tell its own slow link from the sender's, or an exited sender from a stuck one.

**Why the fixes stay.** Without them traces are partial and unmarked, which is worse.

**Tests.** The cases NR3 and NR10.
