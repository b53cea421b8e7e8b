# Seven fresh seeds of the first check of version 16

**Status:** traced. None is a new fault of the engine.

**Found by** fresh seeds of the simulator. All their traces are whole.

| Seeds | The checker's complaint | Cause |
|---|---|---|
| 2008071400051, 3008071400051 | A span is older than the lookback, and the trace has no mark for that | A policy had made a row for it 6 s before its error, and the error's row keeps that lookback |
| 538071400012, 2538071400012 | The same, beside the mark `delivered_late` | It was kept on request or by a policy before it failed, and has its old spans from that |
| 285071500039, 5071500051 | A whole trace is marked `hold_expired` | By a reading of their traces, [SD7](sd7-short-server-span-leaves-a-timeout-open.md): timeouts of 301 ms and 6 s whose server spans took 100 ms |
| 376081000087 | The output does not resume | It does, 55.3 s after a full log's last refusal, where 55 s are allowed. That is the size of [1086](1086-waits-outlast-the-last-outage.md). Why version 15 was sooner was not traced |

The first seed of each of the first two rows passes if its policies and requests are taken out.

**Fix.** `other_marks_are_truthful` demanded the mark for every trace with such a span. It now does not if the scenario has policies or requests, and the trace has all spans that entered before its error. A trace that lacks one needs the mark as before, and so does a span that lasts longer than the lookback.

**Tests.** The frozen `sampled_row_has_the_lookback_of_its_trigger` and `old_trace_is_whole_by_its_sampled_output`. The last seed is not frozen, as any change of timing would move it across the limit.
