# 45. A segment that gives EIO stops all output, and cannot be given up

**Status:** fixed

**How it showed.** With one segment that always failed with EIO, the output stopped, no message named the file, and `etg accept-gap` failed with "the
store is unavailable".

**Cause.** Every I/O error was taken for a passing one, and the path was dropped.

**Fix.** The error names the segment and the command. `etg accept-gap` counts a segment as damaged if it gives EIO three times while the log's ID can
be read. Collectors still only wait, as the error may pass.

Parts and plans are treated alike. The error names the object, and `etg repair` and `etg accept-gap` count it as damaged. For any other object, such as the manifest or a saved table, the error says to put an empty file in its place.
That step is by hand, and output waits for it. Before it, `etg accept-gap` fails on such a manifest, and finds nothing wrong with such a table. After it, the command restores the manifest from its spare copy, and the cluster rebuilds the table.
A file that cannot even be opened is named too, and must be moved away. An independent check found that ext4 and XFS report corruption as EBADMSG or EUCLEAN, so those count as EIO does.
A file whose read hangs cannot be told from a slow disk, so it is never given up
unasked. After 5 s the log names it, and says to move it away.

**Cost.** None.

**Tests.** `cargo test -p etg --test program -- a_segment_that_cannot_be_read a_segment_that_hangs the_disk_cannot_read`, and `cargo test -p etg-store finds_a_file_corrupt`.
