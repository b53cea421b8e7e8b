# Failure rates, and where a trace has spent its time

**Problem.** "2,435 traces" does not say whether one request in a thousand fails or all do. And a trial with real SDKs showed nothing of a slow service.

## A share of what

The span metrics count all spans by service, name, kind and status.

| Option | Verdict |
|---|---|
| Their own error count over their calls | No. It is the same for every group of an operation, and ignores error rules |
| **The group's traces over the spans of its operation** | Chosen. A trace with three failed retries counts once against three calls, so the rate is then too low |
| The same for a peer that is down | No. Such a group has no operation, and the metrics know no peer. It is a share of the requests to its service |

The store has only the latest totals, so `etg query` samples them and keeps the samples in the store. They are by our clock and by arrival, and failures by the spans' clock. A constant of 4 s
stands for the difference, from the SDKs' defaults and not from a measurement. Both counts cover the same seconds, and where the samples are missing or too far apart there is no rate.

Incidents are still found from counts alone, so tripled traffic still looks like one. The rate beside it then shows that nothing has changed.

## Own time and the critical path

`diagnosis/src/timing.rs` has the rule. Children are placed within their parents first, since clocks disagree: to clip them instead would blame a call for all of a callee whose clock is off.
Of two calls that overlap, the earlier is not on the path, and the time before the later one's start goes to the parent.

`UsualTimes` and `Pairing` serve the [views of slow and of healthy traces](classes-on-the-page.md).
