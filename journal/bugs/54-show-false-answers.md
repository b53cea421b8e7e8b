# 54. `etg show` called failing traces healthy, and failed on a trimmed topic

**Status:** fixed

**How it showed.** A request that was still under way was "healthy" for good, and then failed. So was a trace whose error retention had
deleted. After a rule was added, older traces were "missing". Once Kafka had deleted any record, the command exited with 1.

**Cause.** It took a passed position for proof although the reach was in time, ignored what it could not search, applied today's rules to
old spans, and searched a topic from offset 0.

**Fix.** `healthy` needs a reach in lines that has passed, or streams that have ended. If the streams' start is gone and the store lacks
some of its output, it says that it cannot tell. `missing` and `deleted` need an error by the rules that the store has always had. A topic
is searched from its oldest offset.

**Cost.** With a reach in time, a trace is only ever "healthy so far" while the streams go on. After a change of rules the streams may be
searched twice.

**Tests.** `cargo test -p etg --test program -- show_calls_no_trace_healthy show_does_not_call show_searches_what`
