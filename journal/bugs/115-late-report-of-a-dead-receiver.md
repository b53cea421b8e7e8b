# 115. A dead receiver's late report makes its replacement count for nothing

**Status:** fixed

**How it showed.** In an independent check, receivers were killed and restarted while they were cut off from the bucket. Afterwards they acknowledged at once, but the status called them dead, and all traces waited 24 s and were marked.
**Cause.** A process was replaced only by one that was found no more than two cuts before its last report. A write that hangs in a dead process's socket can arrive much later.
**Fix.** It is also replaced by a process at its address that started after that report was made, and goes on reporting. Both have the clock of one machine.
**Cost.** None.
**Tests.** `cargo test -p etg-core arrives_after_its_replacements`.
