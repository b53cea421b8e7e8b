# CO16. A rolling update to `--interleave` loses a quarter of all later traces

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** The old Kafka exporter and a new one with `--shares 2 --interleave` each took a share at the same moment. In 5 of 83 updates, one share then went by partitions and the other by keys, for good. A quarter of the traces was in neither, and a quarter in both.

**Cause.** Both had found no mark of the division. The second fenced the first, read its mark, and wrote it again with its own choice. A topic that grew between their looks had the same effect.

**Fix.** A mark that is found in the parent's session is adopted as it is. That session fences all others, so the read and the write in it are atomic.

**Cost.** None.

**Not covered.** An exporter of 57fcce70 still overwrites the mark, so all copies must be updated before an export is first divided. An export whose shares already disagree stays so until it gets another `--checkpoints-topic`.

**Test.** `export::shares::a_process_that_loses_the_race_to_divide_adopts_the_winners_division`.
