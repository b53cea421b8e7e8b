# SR3, SR10. A link doubles spans, and `etg positions` omits its target

**Status:** fixed.

**Found by** an independent check of files and Kafka as input.

**How it showed.** With `current.log` beside its target, all 78 failing traces had a span twice. With `app.log` as a link to a dated file, a cleaner that obeyed `etg positions` deleted the live file.

**Cause.** A new store made a stream of each name, and later only one name of an inode was kept.

**Fix.** All links to a file are one file, which is listed under each name. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** A store that was made with two streams for one file goes on reading both.

**Test.** `program::rotation::a_file_with_several_links_is_read_once_and_is_needed_under_each_name`.
