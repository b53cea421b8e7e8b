# 55. A handled 404 was named as where a failure began

**Status:** fixed

**How it showed.** A checkout handled a 404, and then failed because a service was dead. The page and `etg show` blamed the 404, and the
outage was in no group.

**Cause.** The origin was the deepest error span, and among equals the one that ended first.

**Fix.** The origin is found by following the errors down from the entry span. `trace/src/origin.rs` has the rule. It remains a judgement,
as spans do not say which error caused which.

**Cost.** The page's index is rebuilt.

**Tests.** `cargo test -p etg-trace origin`
