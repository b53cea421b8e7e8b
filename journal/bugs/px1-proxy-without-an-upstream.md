# PX1. The upstream of a proxy that names none is not awaited after a reply

**Status:** open

**Found by** reading the rule for further cases of [UA1](ua1-503-passes-for-a-load-balancer.md).

**How it shows.** nginx has one server span for a request, whose child is the upstream's server span. If the upstream answers 500 and its span is lost, the trace has no mark.

**Cause.** Without the name of an upstream, the span looks like an application's. Its children are follow-ups, which are tallied only once one has come late, and apart for spans that fail.

**Options.** Neither was built.

- Healthy traces already tally the service's direct server children, but only where there is one. By that verdict, an application that once passed its context on without a client span would have all its 500s held and marked.
- A true share needs a lack for every server span without such a child. The sample keeps a trace with a lack for the whole hold, so it would keep nearly all. It first needs a tally that counts a lack without waiting for it.

**Tests.** The hold's `a_proxy_that_names_no_upstream_awaits_the_span_that_usually_follows_it` is a known failure.
