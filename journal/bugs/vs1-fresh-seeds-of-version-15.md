# VS1: what 3,000 fresh seeds show in version 15

`etg-sim --all-kinds --from 91870000 --seeds 3000` ran on the rules of c65fcb7a, without the last change to the size of plans. Fifteen seeds failed, and all but one of those also fail on 436a3c48. None is traced.

| Seeds | What breaks | Test |
|---|---|---|
| 238091870109 | **A span is lost.** A second error of a trace that is out enters 0.1 s after the lookback was turned off, and makes no late record. The saved table is damaged, and the leader was paused | `late_error_as_the_lookback_is_turned_off` |
| 2008091870009 | A whole trace is marked `lookback_shortened`, after the lookback was set to 40 s and then to nothing. Its clock is two days behind. **It passes on 436a3c48** | `whole_trace_blames_a_shortened_lookback` |
| 75091870054, 3285091870125 | A needless `hold_expired`, as in [SD7](sd7-short-server-span-leaves-a-timeout-open.md) | Frozen there |
| 3028091870028 | A needless `delivered_late`, perhaps as in [62](62-needless-marks.md) | Not frozen |
| 1039091870029, 1069091870059, 1169091870078, 1239091870108, 2136091870065, 2246091870105, 2256091870115, 236091870115 | The log is trimmed late or never, after receivers' faults. On 436a3c48, 2136091870065 stops instead | Traced in [VS2](vs2-late-trimming-in-fresh-seeds.md) |
| 1409091870136, 2386091870143 | Output resumes late, or a trace waits 35.2 s | Traced in [VS2](vs2-late-trimming-in-fresh-seeds.md) |

Shorter runs on the way found 39073190024, 409770310135, 215770310089, 1296770310114, 1329068150119 and 2036077310422. Those fail on 436a3c48 too.
