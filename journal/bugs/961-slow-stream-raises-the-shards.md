# 961. A stream that is slow to be indexed multiplies the shards

**Status:** fixed

**How it showed.** At under 12M spans/s, which call for 48 shards at most, 54 assemblers went to 75. Shards stay for an hour, and each makes its own calls and requests.

**Cause.** The load counted all spans that were indexed, but only the time up to which every stream was. The others can be 16 cuts beyond that. This was found by reading the code after that run, which has not been repeated.

**Fix.** The time now runs up to the newest block.

**Tests.** `cargo test -p etg-planner --lib a_stream_that_is_slow`
