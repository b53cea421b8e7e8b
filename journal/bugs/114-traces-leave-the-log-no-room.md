# 114. A disk that the traces have filled stops the intake, although their size is limited

**Status:** fixed

**How it showed.** In an independent check, `--retain-size` was larger than the disk. With 64 MB and 0.8 MB of failing traces a second, the log stopped after 90 s without any fault. With 200 MB it stopped after a pause of the assembler of 20 s.
**Cause.** Retention left the log only one reserve to grow in, and looked at the disk every 10 s. Since [bug 1](01-fault-on-a-small-log.md), a refusal pins the log, so room that is made afterwards comes too late.
**Fix.** Retention also keeps room free for the log to ride out a fault of a minute, up to a quarter of the disk. While the disk leaves the log under 15 s, it looks every second. A longer fault can still stop the log, as at any hard limit. Deleting more traces at such a stop was rejected, as a pinned log can take the whole disk and still not go on.
**Cost.** If `--retain-size` does not fit the disk, it keeps up to a quarter of the disk less of traces.
**Tests.** `cargo test -p etg --test program leave_room_for_the_log`.
