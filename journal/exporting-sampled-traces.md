# Exporting sampled traces, and the limit on exports

**Problem.** The sampled class was in the store, but exporters sent only error traces, so nobody could switch `tail_sampling` off. A backend that cannot take a burst also needs a limit, which must not drown a rare failure.

## Who decides

A trace can leave the store three times: as a sampled trace, as late records, and as an error trace that supersedes both. A backend should have all of its spans once, or none.

| Option | Judgement, on paper |
|---|---|
| Each exporter has its own limit | It is what a user would expect of a flag. But a late record needs the verdict on a part that is minutes old, which may be deleted. A list of verdicts would go into every checkpoint, and the limit's state into each of the backlog's 10,000 places |
| A limit for each part, without state | At 100 spans a second and 16 shards a part may have 2.5 spans, so most traces would be left out far below the limit |
| **The assembler decides, and the part notes it** | Chosen. The table already has a record of each release. Plans count what is left out, so an exporter's losses stay exact. The price is one limit for all exporters of a store, and none with a reach in lines |

The spans that a superseding trace repeats are found as copies of late spans are. Each page lists their numbers. A list in the trace's notes was the first idea, but notes are written before a large trace is sorted.
An exporter that began after the sampled trace was deleted has not sent it, so its checkpoint says from which window on it has had them all.

**A gap that this showed.** With a reach in lines, no policy had ever judged an error trace, so `drop` would have done nothing there.

## The limit

This is the limit of versions 12 and 13. Version 14 keeps the level, and replaces the credit by [a timeline](bugs/po1-backlog-is-thinned.md).

The assembler writes each trace as it decides on it, so the limit cannot see a whole window first.

| Option | Judgement |
|---|---|
| The share `budget / demand`, as for `rate_limiting` | On paper, the start of a hundredfold burst sends 1 + ln 100 times the budget, which is 11 s of the limit at once |
| A token bucket | It is a hard bound, but the flood takes every token, and traces with low IDs come first |
| Dividing the budget among the kinds for each trace | A sort for each trace, and still no hard bound |
| **A credit that sets one level for all kinds** | Chosen. The credit bounds the output, and its feedback finds the fair level |

The crate's tests run 120 s in windows of 0.4 s, with a limit of 10,000 spans a second:

| Offered, in spans a second | Exported | Estimated from `th` |
|---|---|---|
| 499,929 of one kind | 5,035 | 496,611 |
| 49,964 of another | 4,943 | 49,648 |
| 100 of a third | 100 | 100 |
| 20,047 sampled | 4 | 4 |

The largest window had 17,626 spans. Beside 8,002 of errors, which all passed, 300,220 sampled spans became 2,025, with an estimate of 287,903. While errors take the whole limit, no sampled trace passes, and nothing can stand for those.

In one `target-burst --rate 100000 --seconds 42` with a limit of 2,000, the backend got 4,909 of the store's 34,140 traces, the slowest after 8.7 s. At their mean size that is about 91,000 spans; they were not counted.
The benchmark does not know the limit, and calls the others missing. That run found [bug 1001](bugs/1001-limit-without-policies.md).

**A wrong guess** was that each shard could have a least credit of 200 spans. With three shards, a limit of 10 a second then sent 799 traces in 30 s.

A kind is the service and the span name of the error that starts last. The page's groups are finer, but they need the decoded tree.

### Rare failures in a backlog

| How to tell a backlog from a flood ([bug 1085](bugs/1085-limit-leaves-out-rare-failures.md)) | Judgement |
|---|---|
| Credit a window with the logical time that it owns | On paper. That clock stands still in just these faults |
| Let each kind save up by its history | On paper. A change of the shards forgets the history, and kinds that flood together would spend a minute of the limit at once |
| **A leaky bucket for each kind, enlarged by the spread of its failures' own times** | Chosen. In a model, all of a rare kind pass after gaps of 22 to 100 s, and a backlog takes at most its own time and 10 s |
| With it, a margin of two traces in the test for "under an equal share" | Tried. So many kinds then passed as rare that counts by `th` were 7% too low |

A shard judges by its own traces. With eight shards, a kind at two thirds of an equal share has three traces in a shard's memory, and 26 of its 32 passed. At a quarter of a share all did.
A change of the shards also forgives the debt, which can let about 10 s of the limit pass again.

## The threshold

The Collector, with its alpha gate, draws by the randomness in `tracestate` and keeps the higher of two thresholds. `etg` draws by FNV, as the Collector does by default. That is independent of an SDK's draw, so the probabilities multiply.
As with the Collector's FNV, a kept span's randomness may lie below its threshold, so no consistent sampler should follow.

`th:0` is not written. It would change every span of every error trace, and claim a count of one where an older sampler in the SDK has left none.
