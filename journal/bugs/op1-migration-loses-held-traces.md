# OP1. `etg migrate` lost held traces whose spans a short log had dropped

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** A store of version 5 with `--log-size 20MB` held ten failing traces. After the migration none was ever output. The old release output all ten.

**Cause.** The migration relied on the log alone. A short log is trimmed behind held traces once their rows are saved, so only those rows had the spans.

**Fix.** The migration reads the saved rows, from the parts and from the tables' checkpoints, and appends their spans to the new log (`migrate/src/old/table.rs`). Copies count once, so a span that the log has too does no harm.

The same mistake was in the handover for files and topics. It went back to what the last finished window had read, but `etg positions` had already released that once the next window was planned. It now goes by the first unfinished window, which also serves if retention has deleted all finished ones.

**Cost.** The command reads the old tables, and keeps 16 bytes of key and hash for each held span.

**Tests.** `migrate::held_traces_outlive_a_short_log_and_those_that_it_has_cut_are_marked` and `migrate::nothing_is_read_that_the_old_release_has_allowed_to_be_freed`
