# EN2. A block that takes over 10 s to index is begun anew for ever

**Status:** fixed for a backlog, and open for a single request

**Found by** an independent check of the core.

**How it showed.** Both collectors were away while light traffic wrote 5,038 segments to a bucket of 0.1 to 0.3 s. None of 941 failing traces came out afterwards. One request of 15 MB did the same, without a fault, to a collector with a link of 10 Mbit/s.

**Cause.** A block ended by its bytes, its index and its errors, and never by time. A collector ends a call after 10 s, the leader repeats it, and each try drops what the last had fetched.

**Fix.** A block also ends once it has taken 4 s.

**What remains.** One request that a collector cannot fetch within 10 s still stops the output until its link is faster. That needs a fetch that outlives its call, or a limit that goes by the lack of progress. Neither was tried. Nothing is lost.

**Cost.** Blocks are smaller while a source is that slow.

**Tests.** `a_backlog_of_tiny_segments_is_indexed_in_blocks_that_each_fit_a_call`. `a_request_that_takes_longer_to_fetch_than_a_call_may_is_indexed_in_the_end` is a known failure.
