# SD7. A whole trace is held and marked if a timeout's only server span is short

**Status:** no fix is possible

**Found by** the simulator, with the seed 5000000111.

**How it showed.** A call timed out after 6 s, and its server span of 100 ms had failed. The trace was whole, and was marked `hold_expired`.

**Cause.** The fix of [NY1](ny1-earlier-attempt-ends-the-wait.md), by which such a span may be of an earlier attempt.

**Tried.** Letting any server span that invites no retry end the wait. The seed then passed, and NY1's test and one for proxies failed.

**Why no rule can do both.** Take this trace, and one whose caller tried again after that failure, within the same client span. Until the second server span comes, both have the same spans at the same times.
Whatever releases the first without a mark does so to the second, which is partial. So the fix stays, as NY1 gave partial traces without a mark.

**Five more seeds have this cause.** Each of the first four passes if any server span ends the wait, and fails otherwise. In four, the server span succeeded, but took a tenth of the call or more. It may then have missed the timeout of one attempt, so the same argument holds.

| Seed | The call | Its server span | Frozen as |
|---|---|---|---|
| 58109190042 | 6 s | Failed in 100 ms | `early_failure_leaves_a_timeout_open_without_a_hold` |
| 3285091870125 | 300 ms | Succeeded in 100 ms | `early_success_leaves_a_timeout_open` |
| 75091870054 | 301 ms | The same | `early_success_leaves_a_timeout_open_near_a_gap` |
| 145109190069 | 1 s | The same | `success_in_a_tenth_of_a_timeout_leaves_it_open` |
| 1508073300175 | 1 s | The same | `success_in_a_tenth_of_a_resent_timeout_leaves_it_open` |

The seeds 435000001055, 48077410025, 215770310089 and 3238091340095 have the same shape, by a reading of their traces: a timeout of 1 to 3 s with a server span of 100 ms. They are not frozen.

**It also sets the longest wait of `target-late-errors`.** That scenario makes every error span last 30 s longer. A quarter of the failures of its calm start are timeouts, so their calls take 31 s while the callee still takes a few.
If the callee took over a tenth of the call, the trace waits for the hold and is marked: about 500 of a million traces at 2M spans/s, and 43 of 75,000 at a tenth of that. All 43 came out a hold after the errors of the calm start.
In generated files with the same kind of failures, `etg show` named a further attempt as what 65 of 750 traces lacked, which is that share of the calm start's failures. The generator already spares refused calls for a like reason. Making the callee last as long as its call would end these marks, and change the workload.

**Tests.** Those and the frozen `short_server_span_leaves_a_timeout_open` are known failures. `a_timeout_that_had_an_early_attempt_awaits_the_next_and_is_marked_without_it` demands the wait and the mark, and fails by the rule with which they pass.
