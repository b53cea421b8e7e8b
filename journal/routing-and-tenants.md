# Routing and tenants

**The problem.** Every exporter got every trace, and all environments shared one export limit and one set of groups. In an independent check, a noisy staging let 55 of 867 production failures through the limit, and surged in production's groups.
[The manual](../docs/forwarding.md#several-backends) says what there is now. The options below were weighed on paper, unless they have a figure.

## Where a late record goes

An exporter's condition is about the spans with which a trace was output. A late record has other spans, comes up to a lookback after the trace's last activity, and must follow the trace, also after the exporter was killed.

| Option | Judgement |
|---|---|
| The assembler evaluates all exporters' conditions, and notes the result | An exporter that is started later begins with the oldest trace, which has no such note. Conditions would also become settings of the store, and cost the shard time |
| The exporter reads the trace's first part again | A trace that keeps getting late records outlives that part |
| The exporter keeps the set of the chosen IDs | Nothing says when an ID may be forgotten, so the set has no bound |
| **The exporter saves its choices by window, and each late record names a window that has output its trace** | Chosen. One group of 32 windows settles a late record. A chosen late record is saved again, so a group can be deleted once no retained window remembers its traces |

Choices are saved before any checkpoint that passes them, and are a function of the output. So shares, standbys and restarts need no coordination.
At first a trace had one key for both classes. When a refused part was judged again, an error trace then took its own choice for that of its sampled output, and lost those spans. A test through the backlog showed that.
Without a condition nothing is saved, and the output is read once as before.

**What remains.** A trace that is renewed for long only by copies of its spans has no late record that would save the choice again. If retention then passes its group, a later new span does not follow it.

## The tenant

The tenant is fixed at the first output, so the table records it with the release and with each renewal, as it does the export verdict. A trace without a tenant needs no record.
If all of a trace's resources name one tenant, no span is decoded for it. Resources are looked up by their hash, once in each window.

## The export limit

| Option | Judgement |
|---|---|
| Make the tenant a part of the kind of failure | A tenant with 40 kinds gets 40 shares, which is the fault that was reported |
| One more level of shares within the one budget | Debt is common, so one tenant's large trace or late records would make another's failures wait |
| **A whole limit for each tenant, whose rate is allotted by max-min fairness** | Chosen. A tenant below an equal part is judged as if it were alone |

Demand is averaged over 10 s, which is two of the SDKs' batches.
**Costs.** Each tenant has the least credit of a limit of its own, so many tenants that all begin a flood together pass more at first. Traffic within about 5% of the whole limit can be thinned a little, as the allotments trail the demand.

An independent check ran 300 preview environments at a limit of 1,000 spans a second. They exported 1,576 a second in the first minute. A quiet production that came after them shared the one further part with 44 of them, and exported none of its 10 traces.

## A backend that refuses one tenant

An independent check had a backend refuse twelve tenants and accept two that began 4 s later. After 400, 429, 500 or 503, all 426 traces of those two came within 6 s. Two answers let none through:

| Answer | Cause | Fix |
|---|---|---|
| 401 | Nothing had been accepted yet, so the exporter took the address for wrong, and exited | Such an answer is a plain failure if requests name tenants |
| 429 with `Retry-After` | Each batch began a pause for all | Each tenant has its own pause, during which its attempts fail without a request. So its traces are set aside as after any other refusal |

## Two regions

A store cannot know that a healthy half has failed elsewhere. A protocol between stores was left for later. The recipe uses only exporters, and ends because a store drops the spans that it already has.

Two stores with default settings got 90 s of traffic on an overloaded machine. All 693 error traces were whole and unmarked in both backends, within 24 s and without a duplicate.
With client spans that had no status code, 110 of 650 were marked instead, and 78 had duplicates. Such a call has no exit, so `--silent-peer` was not consulted, and the peer's late spans were learned as work that it hands over.
A call to a silent peer now awaits no follow-up. The test is `a_call_to_a_silent_peer_that_tells_no_outcome_awaits_no_follow_up`.

## Measurements

- Three Jaegers got the errors, the sampled traces and one team's traces, while one of them was paused for 50 s, and a receiver, collectors, assemblers and each exporter were killed. Each had exactly its traces of 1,900, with their late spans, of which there were 584. The kills repeated 39 traces in all.
- 100,000 error traces of five spans took 3.9 s of CPU before, 4.0 s without tenants and 4.3 s with three. Those are medians of three runs of a development build on a busy machine.

## Tests

- `program`: `export::routing`, `export::regions`, `export::forwarding` and `query::tenants`.
- Every OTLP seed of the simulator has a tenant attribute. `checkers/tenants.rs` compares each output's tenant and window with a model, and `scripted/tenants.rs` has the flood and the late records under faults.
