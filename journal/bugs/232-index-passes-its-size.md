# 232. The page's index passes `--index-size` while the page is busy

**Status:** partly fixed
**Known issue:** While one search runs for over 5 s, the page's index can grow past `--index-size`, and takes new traces in slowly. That ends with the first new traces after the search. Narrow such searches.

**How it showed.** `the_index_keeps_to_its_size_…` failed once on a busy machine, with 17.3 MB of 16. Eight clients that asked for the status without a pause took the index to 18.5 MB.

**Cause.** SQLite starts its write-ahead log anew only at a moment without a reader, so that log outgrew its share. And there was no margin: a merge of the search terms copies them to both files, which alone reached the limit.

**Fix.** After each batch, a log that is over its share is emptied, which waits for the readers. The oldest traces leave at half of the limit, and not at five eighths. With the eight clients, the peak is now 14.2 MB. An independent reading found what is left: the wait for readers ends after 5 s, and searches have no limit of time. Deletions do not empty the log either, until the next batch. Ending long searches was not tried.

**Cost.** An index at its limit holds a fifth fewer traces. A long search can hold up a batch for some seconds while the log is over its share.

**Tests.** `cargo test -p etg-query --lib a_journal_that_has_grown`, and `cargo test -p etg --test program the_index_keeps_to_its_size`. `the_journal_keeps_to_its_share_…` is a known failure.
