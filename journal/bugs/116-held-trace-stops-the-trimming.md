# 116. On a small disk, a held trace keeps the log from being trimmed until it stops

**Status:** fixed

**How it showed.** `lab/checks/receivers/run BIN disk-small` stopped after about 150 s in every seed, also with the fix of [bug 114](114-traces-leave-the-log-no-room.md). The log had not been trimmed for 40 s.
**Cause.** A short log is trimmed only behind the held traces whose spans a checkpoint has copied. Since [bug 1](01-fault-on-a-small-log.md), no copies are made unless the disk has room for them several times over. That went by all spans that were pulled since the oldest held trace began, most of which had long been output. Without copies the log grew, and left even less room.
**Fix.** Only the spans of pending traces count. A table with more rows than its memory holds still goes by the old measure.
**Cost.** One more pass over the rows in memory for each checkpoint.
**Tests.** `cargo test -p etg --test program a_held_trace_does_not_keep_the_log`.
