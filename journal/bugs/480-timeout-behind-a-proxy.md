# 480. Behind a proxy that sends no span, every timeout loses its callee

**Status:** fixed

**How it showed.** An independent check sent calls through a proxy that passes the trace on under a span ID of its own. Of 150 that timed out, the last 79 lacked their callee and had no mark.

**Cause.** The proxy was learned to be silent ([69](69-needless-holds.md)). The span behind it does not name the call, so it never revoked that.

**Fix.** A peer has a second signature, for the spans behind it. Once that has an answer, an abandoned call awaits such a span, and each span counts for one call. See [what a trace is called](../what-a-trace-is-called.md).
A broker can change the ID too. So a consumer without its parent counts as an answer for the queue that it names. It settles no message, so such traces wait for the hold, and are whole and marked.

**Cost.** A peer can be taken for a proxy by chance, and its timeouts then wait for the hold for a day, unless it is named with `--silent-peer`.

**Why that stays.** One server span without its parent, which began during a call, is also all that a real proxy shows if only one of its routes leads to a service with spans. The next timeout may be on that route. The two histories are the same until its span comes, so asking for more sightings would release that trace partial and unmarked. The case 480 in `lab/checks` is expected to fail. With `demand=whole` it sends the second history, and demands the whole trace. So this is in the limits.
Releasing such a timeout at once with a mark would end the wait, but trade a whole trace for a prompt one.

**Tests.** `cargo test -p etg-sim --test scripted proxies::`, `cargo test -p etg-hold --lib proxies`, and the seeds from 285000000000 on.
