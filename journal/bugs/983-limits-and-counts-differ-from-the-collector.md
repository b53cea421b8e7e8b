# A rate limit overshoots in bursts, and span metrics ignore `th`

**Fixed.** A limit's share was its budget over the demand so far. Within a burst, that lets the budget times `1 + ln(demand / budget)` through. A `composite` of 100 spans/s kept 2,521 in 20 s, where a token bucket keeps at most 2,200.
The share now also falls with the square of what has passed beyond the budget. Test: `sampled::a_rate_limit_holds_in_bursts`.

**Fixed.** The connector counts a span by the threshold in its `tracestate`, and `etg` counted it once. Test: `span_metrics::a_span_of_a_sampled_quarter_counts_four_times`.
