# NW2. The advised rule misses in silence if a pattern follows `=`

**Status:** open

**Found by** an independent check of files and Kafka.

**How it showed.** `error.type=(Timeout|Connection)Error` was refused with the advice `=~\(Timeout|Connection\)Error`, which misses `TimeoutError`. Six more forms did likewise.

**Cause.** `span/src/rule_advice.rs` splits within a group, and its `is_pattern` knows no groups, flags or classes.

**Fix.** None has been tried.

**Tests.** The case NW2, which is an expected failure.
