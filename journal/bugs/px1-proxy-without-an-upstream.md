# PX1. The upstream of a proxy that names none is not awaited after a reply

**Status:** fixed

**Found by** reading the rule for further cases of [UA1](ua1-503-passes-for-a-load-balancer.md).

**How it showed.** nginx has one server span for a request, whose child is the upstream's server span. If the upstream answers 500 and its span is lost, the trace had no mark.

**Cause.** Without the name of an upstream, the span looks like an application's. Its children are follow-ups, which are tallied only once one has come late, and apart for spans that fail.

**Fix.** Healthy traces already tallied a service's direct server children, but only where there was one. Once that signature has a verdict, the service's other server spans now count as lacks. If it is usual, a failing span awaits its upstream as after a 503.

**Options not taken.** Without the lacks, an application that sometimes passes its context on without a client span would have all its 500s held and marked.
Counting them for every service would make the sample keep nearly all its traces for the hold.

**Cost.** The proxy's own 502 is marked too. An application is taken for a proxy for a day if ten such calls come before the first verdict on them is in a plan.

**Tests.** The hold's `a_proxy_that_names_no_upstream_awaits_the_span_that_usually_follows_it`, which failed before, and the case PX1 in `lab/checks`.
