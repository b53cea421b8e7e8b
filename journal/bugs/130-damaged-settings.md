# 130. A damaged revision of the settings stopped the cluster for good

**Status:** fixed

**How it showed.** An independent check flipped a bit in `settings/000001`. No node could start, the status said only that none answered, and `etg accept-gap`
said that nothing was damaged. It said the same right after it had mended the log's ID or rebuilt a part.

**Cause.** Neither command read the log of settings.

**Fix.** The status names the object. `etg accept-gap` replaces it by the settings in force, and says what it has mended. The verdicts for a missing assembler,
collector or receiver now name the command that starts one.

A later check deleted a revision. The command took that for the end of the log, and `etg reconfigure` refused for good. Now every revision counts up to the one that the newest plan has adopted, or the highest that exists.

**Cost.** One more request for the status of a cluster without a leader.

**Tests.** `cargo test -p etg --test program -- gaps::damaged_settings a_deleted_revision`.
