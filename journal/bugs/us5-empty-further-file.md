# US5. An empty further file keeps `etg up` from resuming

**Status:** fixed

**Found by** an independent check of plain use by the manual.

**How it showed.** A running cluster ignored such a file. After Ctrl-C, the same command was refused until the file was moved away.

**Cause.** A start compares the streams' names alone.

**Why it stayed at first.** The interface demands that a changed set of stream files is refused, and `refusals::a_changed_set_of_streams_is_refused` shows that with an empty file. Both runs found the same store and folder, so no program could pass both.

**Fix.** The two differ in when the file came. The [map of the files](../files-that-rotate.md) now records the empty files that a running cluster has seen, and a start refuses only others. With a reach in time, such a file is simply a new stream.

**Tests.** `rotation::an_empty_file_that_a_running_cluster_has_put_up_with_does_not_keep_it_from_resuming`, and the case US5.
