# 25. A refusal on a new connection begins no outage

**Status:** fixed

**How it showed.** A batch was refused once as `overloaded` and retried after 5 s. Its trace had meanwhile been output without it, unmarked. On a
connection that had delivered before, the trace was whole.

**Cause.** A refusal counted only on a connection that had had a request accepted. That kept nobody out, as the request has passed the check of its
token by then.

**Fix.** Every refusal for lack of memory counts. Bug 49 keeps a sender's own stalled uploads out of that.

**Cost.** Traces wait after more refusals. On a receiver without a token, anyone who can fill its memory can make them wait.

**Tests.** `cargo test -p etg --test program a_refusal_counts_also_on_a_connection`.
