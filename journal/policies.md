# Reading a Collector's policies

**The problem.** Of 29 real `tail_sampling` configurations, none keeps only errors. So nobody can switch their sampler off for `etg` until it applies their own file. The crate `policy` is the part of
that which needs no engine, and `etg policies` lets users reach it.

## Decisions

**Evidence adds up.** Every test of spans becomes a numbered condition. A span's `Evidence` is the conditions that it meets, its times and its size, and a trace's is the sum. One scanner thus serves triggers
and verdicts, which cannot disagree, and a giant trace is judged in 64 bytes. The other option was to decode the assembled trace and interpret the policies on it, beside a second, fast matcher for the walk.

**The Collector's source decided what a policy means, not its documents.** At 0.165, `invert_match` vetoes nothing, a `min_value` or `max_value` of 0 is no bound, `policy_order` is ignored, a sub-policy without
an allocation gets an equal share, and patterns are not anchored. `etg policies` says so where a file relies on one of those. Go takes the braces of `/users/{id}` literally and Rust's `regex` refuses them, so they are escaped first.

**Limits are shares of a window.** A token bucket needs a clock, and an order of traces across shards. Taking traces by their hash until the budget is spent needs the window's whole list in one place, and
keeps nothing if a window's budget is below one trace. So a limit takes the share `budget / demand` of the hashes. That needs only sums, and gives a true probability for `tracestate`. The cost is that it holds only on average.

**The stored form is the Collector's block**, resolved and as one JSON string. A serialised tree would have been a second format to keep stable. Later releases must accept all that this parser does.

**YAML** comes from the events of `granit-parser` ([why that](bugs/f13-loosely-indented-yaml.md)). A refusal needs the line of a value that came through an alias, a merge key or a string in a ConfigMap, and aliases must be weighed before they are followed.

## Against the Collector

`policies::collector` gives one Collector and `etg policies` the same capture, ten realistic files and 20 single policies, and demands the same traces with the same `th`. The Collector decides only when it is stopped, so no timer has a part.

All agree on the project's capture. By hand, with `ETG_OTLP_CAPTURE`, they also agree on an eighth of two more captures of real SDKs and of the OpenTelemetry demo, though up to four
policies match nothing there. The demo has one exception: for `http.status_code >= 500`, `etg` keeps 155 traces and the Collector 154. That capture also has the status as the string `"500"`.

The same test runs `etg up --forward-to --span-metrics` with each file, and demands the Collector's very spans at the backend, and its calls and buckets. That holds on the three captures of SDKs. In the demo's, one trace differs:
it is an error trace for `etg` although no span has the status `ERROR`.

**A wrong guess** was that one long span nearly always gives a slow trace away, as it does in the demo: all 196 of its traces over 2 s have a trigger. But in the test shop, with its queues, 3,377 of 4,440 have none,
and in the project's capture 1,047 of 2,073 (`kept_without_trigger` in `etg policies --json`). So the times of step 2 below are needed from the start.

| Difference | Reason |
|---|---|
| Either name of a convention, and any type of value | [One way of testing a span](testing-a-span.md). The test demands what the Collector keeps when that is spelt out in OTTL. An inverted test or a `drop` then leaves out more than in the Collector |
| `upper_threshold_ms` | The Collector tests after each span, so its answer depends on their order. The test demands a subset |
| A limit that is reached | See above. The comparison uses limits that are not reached, and the crate's own test one that is |
| A start of zero | It is ignored. In the Collector, it makes the trace slow or not, by the order of the spans |
| A condition that fails to evaluate | None of the supported ones can, so `error_mode` has no effect |
| `th` or `rv` in a span's `tracestate` | With its alpha gate, the Collector then draws by that randomness. `etg` always draws by FNV, as the Collector does by default |

## Speed

`examples/scan_speed` gives the best of 20 passes on one core. These figures are from the dev profile, with its overflow checks, on a machine whose cores were all busy. So only their ratios mean much.

| Work, in ns a span | The demo, 613 B a span | The test shop, 327 B a span |
|---|---|---|
| Indexing, for comparison | 283 | 175 |
| Triggers of errors, latency and 1% | 285 | 234 |
| With a `drop` by three patterns | 289 | 283 |
| Three `and`s on the resource | 308 | 256 |
| OTTL on spans and events | 296 | 240 |

The policies hardly matter, so the cost is that of reading the span a second time. The scanner has not been tuned. In the engine it should share the index's pass over the fields.

## In the engine

1. A record's synopsis names the traces that have a trigger in it. Each shard asks the collectors for its own (`ListTriggers`), after it has admitted the window's errors.
2. While a duration is a trigger, the reply also has the times of every trace in every record, in about 9 bytes each. The shard compares those over the `decision_wait`, and [once in a reach over the lookback](bugs/po4-slow-trace-of-short-spans.md).
3. A trigger makes a sampled row. An error replaces that by the very row that it would have had without policies.
4. At release, the evidence of the distinct spans gives the verdict. A trace that no policy keeps leaves only a record.
5. With a reach in lines there are no rows. The first window that owns a span of a triggered trace judges it.

**Triggers are recorded in parts, not listed in plans.** At 1% they can outnumber the errors, and every ID in a plan passes through the leader. A takeover reads the recorded triggers of the pending rows.
The planner gets only an estimate of their number with each block, by which it [sizes windows and shards, and sheds](shedding.md).

**Each shard has an equal part of a rate limit**, and a demand that fades over 2 s, which its parts record. Shares from the leader would lag by the windows in flight.

## Not done

- [The cost](shedding.md#measurements) has not been compared with the Collector's. Traffic between zones rises 2.7 times with the usual policies.
- After a part is given up together with the saved table, a sampled trace may be released again. In a backlog, a sampled trace may hold an error that is not admitted yet. Its error trace follows.
- Sampled traces teach that spans come, and never that they do not. So with policies an error trace may be held for longer.
