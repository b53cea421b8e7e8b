# VS1: what 3,000 fresh seeds show in version 15

`etg-sim --all-kinds --from 91870000 --seeds 3000` ran on the rules of c65fcb7a, without the last change to the size of plans. Fifteen seeds failed, and all but one of those also fail on 436a3c48.

| Seeds | What breaks | Test |
|---|---|---|
| 238091870109 | **A span is lost.** A second error of a trace that is out enters 0.1 s after the lookback was turned off, and makes no late record. The saved table is damaged, and the leader was paused | `late_error_as_the_lookback_is_turned_off` |
| 2008091870009 | A whole trace is marked `lookback_shortened`, after the lookback was set to 40 s and then to nothing. Its clock is two days behind. **It passes on 436a3c48** | `whole_trace_blames_a_shortened_lookback` |
| 75091870054, 3285091870125 | A needless `hold_expired`, as in [SD7](sd7-short-server-span-leaves-a-timeout-open.md) | Frozen there |
| 3028091870028 | A needless `delivered_late`, perhaps as in [62](62-needless-marks.md) | `long_span_makes_a_delayed_error_seem_late` |
| 1039091870029, 1069091870059, 1169091870078, 1239091870108, 2136091870065, 2246091870105, 2256091870115, 236091870115 | The log is trimmed late or never, after receivers' faults. On 436a3c48, 2136091870065 stops instead | Traced in [VS2](vs2-late-trimming-in-fresh-seeds.md) |
| 1409091870136, 2386091870143 | Output resumes late, or a trace waits 35.2 s | Traced in [VS2](vs2-late-trimming-in-fresh-seeds.md) |

Shorter runs on the way found 39073190024, 409770310135, 215770310089, 1296770310114, 1329068150119 and 2036077310422. Those fail on 436a3c48 too.

## The three seeds of the table, which are fixed

**238091870109, the lost error.** Neither the damage nor the pause was the cause, as first guessed. A late span is found through a record of its trace within the watched horizon. A further error renews that record, but skips it if the horizon
will outlast the error anyway, since a leaked ID would otherwise gain a record in each window. Here the error was listed under a lookback, and its block was owned a reach later, without one. A plan without a lookback had no horizon, so the error was never looked for.

| Option | Judgement |
|---|---|
| Renew at every further error | On paper. It brings back a record for each window of a leaked ID, and each lookup decodes all |
| Renew while a change is pending | On paper. The change can be requested after the error is listed |
| **Let the horizon stand still until all that was listed under the lookback has left the reach** | Chosen. Plans have two steps more for a few seconds, and traces count as watched meanwhile |

**2008091870009, the needless `lookback_shortened`.** The clock played no part. The trace was output as a sampled trace, and failed 40 s later, when the lookback was nothing. Its one dropped span was [taken from that output](po17-sampled-job-fails-later.md), which 436a3c48 did not do, so there the mark was true.
It was lifted only if the sampled trace was still watched at the error. It is now also lifted if the postings show that the sampled release had every block which the row lacks. `reach_shortened` on that release no longer prevents it, as that mark concerns later spans.

**3028091870028, the needless `delivered_late`.** A span of 25.001 s under a lookback of 25 s gave the trace an old start, and its error came 15 s late. No forgotten span was as new as the error. Such a span has its own mark, so an error that is not old itself no longer adds a second.
