# 52. `etg query` took up to four times its budget

**Status:** fixed

**How it showed.** A span with 900,000 empty events took it to 1,975 MiB of 488, forty clients that did not read to 699 MiB, and four people
who opened one large trace to 885 MB. A span that repeats a field passed 256 MiB while it was indexed.

**Cause.** Events became trees of JSON values. Replies outlived their share of memory. Each thread had a heap of its own, a late record was
loaded whole beyond the limit, and the repair of a span kept every repetition of a field.

**Fix.** Events, tags and references are written directly. Unsent replies have an eighth of the budget (`query/src/reply.rs`). There is one
heap, late spans count against the limit one by one, and only a scalar's last value is kept.

**Cost.** While that eighth is full, other large replies wait, and one whose client has read nothing for a second, or is not done after 30
s, is broken off. A request that has waited is answered twice.
The first version waited inside a worker, and an independent check stalled the whole page with six slow clients.

**Tests.** `cargo test -p etg --test program query::dense`
