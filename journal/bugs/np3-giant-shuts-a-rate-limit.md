# NP3. One large trace shuts a rate limit for all others

**Status:** fixed. No release had it.

**Found by** an independent check of the fix for [PO1](po1-backlog-is-thinned.md).

**How it showed.** Traffic was a fifth of a `rate_limiting` policy, and one job had a minute's worth of spans. About 950 of 1,200 small traces were not kept. `--export-limit` had the same mistake.

**Cause.** The job's debt was charged to all later traces.

**Fix.** A trace that needs over half of a full credit passes on a loan, which only further such traces are thinned for. Time that the others leave unspent repays it. In a flood half of all time does, or the limit would not hold.
The Collector drops such a trace. That would leave it out although the traffic is below the limit on average, and no threshold could count it.

**Tests.** `rate_limits::tests::a_giant_takes_nothing_from_traffic_below_the_limit`, and `export_limit::mixes::a_giant_takes_nothing_from_the_other_traces_of_its_class`.

**What remains.** Under `--export-limit`, sampled traces still pay for a giant error trace, as errors come first.
