# US5. An empty further file keeps `etg up` from resuming

**Status:** open

**Found by** an independent check of plain use by the manual.

**How it showed.** A running cluster ignored such a file. After Ctrl-C, the same command was refused until the file was moved away.

**Cause.** A start compares the streams' names alone.

**Why it stays.** The interface demands that a changed set of stream files is refused, and `refusals::a_changed_set_of_streams_is_refused` shows that with an empty file, with and without `--follow`. Both runs find the same store and folder, so no program passes both. The refusal names the file, and loses nothing. The manual had promised otherwise, and was corrected.

**Tests.** The case US5 is an expected failure.
