# 604. A window's cost grows with the day's output

**Status:** fixed

**How it showed.** After 4M traces, an assembler of 96 MB read 20 MB/s from the store for 100 new traces a second.

**Cause.** Each new error is looked up in all files of records. A filter that did not fit the memory was fetched whole each time.

**Fix.** Such a filter is fetched once, and kept in a temporary file in blocks of 1 KiB (`lsm/src/spilled_indexes.rs`). To partition the filters in the store would have changed the format, and cost a request for each key and file. What stays in memory is 8 bytes for 256 traces of the last day, or 3 MB for 100M. That is charged to the table, whose spans give way. The run of 4M traces was not repeated.

**Tests.** The assembler's `an_index_that_does_not_fit_the_memory_is_fetched_only_once`.
