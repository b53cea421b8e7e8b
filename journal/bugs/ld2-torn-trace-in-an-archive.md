# LD2. A killed `etg cat --checkpoint >> FILE` spoils a trace

**Status:** fixed

**Found by** an independent check of bugs that had only been read.

**How it showed.** The kill came within a large trace. The next run printed that trace right behind the torn line, so no line of JSON had it.

**Cause.** A run did not look at how the file ended.

**Fix.** The checkpoint has the file's length. The next run passes over what the file has beyond that for as long as it equals the new output, and so completes the torn trace. If it differs, the run begins a new line. Cutting the file back would have been simpler, but could destroy what another program has appended.

**Tests.** `cat_resume::a_trace_that_a_kill_has_torn_is_whole_in_the_file_after_the_next_run`.
