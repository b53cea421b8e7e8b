# Seeds that fail with policies

Open. Each passes without span metrics and policies, which is the same seed less 2 × 10^12, unless the table says otherwise.

| Seeds | Checker | What is known |
|---|---|---|
| 2279000000101 | `the_newest_window_can_be_repaired` | Every trace is sampled. A repaired part would differ, so the repair is refused |
| 2288000000101, 2285000000101 | `an_expired_hold_is_marked_truthfully` | Probably sampled traces have taught that a span need not be awaited |
| 2004000000050, 2004000000131 | `totals_are_exact` | Not tried without. Probably the reference takes two requests for copies that differ only in what it does not decode |
