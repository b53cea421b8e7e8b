# 232. The page's index passes `--index-size` while the page is busy

**Status:** fixed

**How it showed.** `the_index_keeps_to_its_size_…` failed once on a busy machine, with 17.3 MB of 16. Eight clients that asked for the status without a pause took the index to 18.5 MB.

**Cause.** SQLite starts its write-ahead log anew only at a moment without a reader, so that log outgrew its share. And there was no margin: a merge of the search terms copies them to both files, which alone reached the limit.

**Fix.** After each batch, a log that is over its share is emptied, which waits for the readers. The oldest traces leave at half of the limit, and not at five eighths. With the eight clients, the peak is now 14.2 MB. 
An independent reading found that this wait ended after 5 s, that searches had no limit of time, and that deletions did not empty the log. Now they do, and the writer waits for as long as a request is under way. It
interrupts each that has run for over 5 s (`query/src/index/searches.rs`).

**Cost.** An index at its limit holds a fifth fewer traces. While the log is over its share, a search can hold up a batch for about 5 s, and then fails with the advice to narrow it.

**Tests.** `cargo test -p etg-query --lib journal`, and `cargo test -p etg --test program the_index_keeps_to_its_size`.
