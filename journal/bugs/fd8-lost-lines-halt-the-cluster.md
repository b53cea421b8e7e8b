# FD8, SR6 and SR9. Lines that were gone for good halted the cluster

**Status:** fixed, with a reach in time

**Found by** independent checks of files as input, and against other tools' known failures.

**How it showed.** The cluster halted until an operator acted, although nobody could bring the lines back. FD8: a Collector with only a `path` emptied its file at a restart.
SR6: `copytruncate` truncated 7 s after its copy, and `etg accept-gap` then refused too. SR9: a pod's file was deleted while a trace needed it.

**Cause.** Only an operator could record a gap.

**Fix.** The map of files says which extents are lost for good (`source/src/files/account/losses.rs`). When a read fails, the leader records the gap for those that `etg accept-gap` would, and resumes (`leader/src/lost_files.rs`).
A pattern's file that was idle and has given its stream away is awaited for 30 s like an open one. `etg up` starts in spite of such a loss, as after a reboot that has restarted the Collector too.

**Options that were not taken.** Recording the gap as soon as the loss is seen would restart the planner for each deleted file, although few are read again. Giving up any missing file would turn a rotation into another folder, or a compression, from a halt into a loss.

**Cost.** A pattern's file that is moved away for over 30 s can lose lines that it would have brought back. Each gap marks the traces of a lookback, rebuilds the tables, and adds an object that every node reads at its start, one after another.

**Tests.** `program`'s `lost_lines::a_patterns_file_that_is_truncated_without_a_copy_is_a_gap` and the four after it.
