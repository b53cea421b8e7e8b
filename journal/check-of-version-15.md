# A check of version 15

An independent check repeated a part of [the outside checks](../lab/checks/README.md) on 333c5e4e, after the fixes that followed [the previous one](check-of-early-sending-and-keeping.md). The seeds were fresh, and no check was changed.
It took 15 minutes on about ten of 32 cores, with a load average of 27 to 183. So a long wait alone proves little here.

**No trace was lost, doubled, changed, healthy or partial without a mark beyond what the documents allow. No cluster halted, and no node passed its memory budget.** But some marks are needless, `--export-limit` is exceeded, and some waits are far longer than with the release 436a3c48.

| Check | Seeds | Ran | Broke a promise |
|---|---|---|---|
| Scripts: FE3, FE10 to FE13, NF3, CO17, V29, `away=file`, and real Collectors without faults | Each its own | 22 | 0 |
| Streams | 447709, 526720, 340262 | 30 of 110 | 4 |
| Receivers, with 551 faults and all three upgrades from the release | 336526106, 113461324, 935102198 | 60 of 194 | 31, of which 24 only by waits, or by what the status said of them |

`lab/checks/compare` expected 28 of the failures. It did not expect 40, in 22 scenarios. They have not been added to expected-failures.txt.
The cases of FE15, FE16 and FE19 held. FE11 held because `etg keep` now refuses all five requests that race with the last plan.

## What is wrong

The release ran with the same seed, but some minutes later and under less load, except where the table says "side by side".

| What | Shown by | With 436a3c48 |
|---|---|---|
| Whole traces are marked `receiver_outage` without its cause | `receiver-loses-bucket`: 215. `chaos-bucket`: 71 | None in either |
| The same, with waits of up to 89 s | `receiver-replies-lost`: 144. The previous check had 112 | Not run |
| Traces are late or marked although the senders keep what was declared | `declared-retry-pause`: 923. `declared-failover-pause`: 647 | 160 and 1 in the previous check |
| Whole traces are marked as the hold runs out (FE14) | `time-one-left`: 60. `exporters`: 53. `time-split`: 1, after 295 before | Not run |
| More spans pass than `--export-limit` allows over a whole run | `limit-workers`: 27% more. `limit-resharded`: 13% | 14% in the first |
| Long waits when only collectors and assemblers fail | `policies-workers`: 89 s, and 44 s side by side. `shards-change`: 52 s, and 51 s side by side. `limit-workers`: 65 s | 21 s and 14 s side by side, and 37 s |
| Waits after one-way cuts, and in `chaos-workers-bucket` | 11 to 16 s, where 10 s are allowed | At most 9 s |
| Waits on a bucket of 100 ms (FE18) | `time-slow-bucket`: 25 s, after 66 to 105 s before | About 9 s in the previous check |

In each of the three scenarios with long waits, the status said that traces wait for "a sender whose spans arrive later than usual", although no sender or receiver had a fault. In `policies-workers` it first said so 1.5 s after all collectors woke from a pause.
It said so in 15 of the 60 scenarios. That points to FE17's rule, but the cause was not isolated. The check's senders name no SDK, so real ones may not meet it.
The two runs side by side repeated failed seeds in order to compare the builds, and are not in the counts above. Both failed again.

## What was not run

The other 134 scenarios of receivers and 80 of streams, and about 600 scripts, were left out for lack of time. Among them are full disks and logs, repairs, damaged stores, ports and TLS without faults, Kubernetes, `early.py`, and the planted faults that test the judges.
No wait was confirmed on a quiet machine. No real loss of power, and nothing near 2M spans a second, was tried.

## A week's faults

One run of the 42 minutes, on a busy machine and a build without the last fixes to pings and files, marked 5,662 of 87,357 traces, and none was partial.
2,529 more were not output by its end, as with 436a3c48 when a Collector [stays at a lost machine](senders-gate.md). With those, 9.1% were marked or missing, so the gate of 8.2% is not shown to be met.
A paused receiver cost 65 s, a cut one 109 s, the slow bucket 75 s, and its 503s 168 s. After the lost machine, all traces waited 25 s until the end.
