# NT12. After a restore beside running nodes, `etg accept-gap` gave up traces that the log had

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** `aws s3 sync --delete` put a copy back while the nodes ran. Of 58 failing traces in the copy's log, 26 were then in no output.

**Cause.** The sync had deleted later windows and later segments. Any hole in the log ruled a rewind out, so stand-ins recorded the traces of the deleted parts as output.

**Fix.** If parts with traces are lost with their plans, and the streams have the start of what those windows need, the store is rewound in spite of later holes. Those become gaps.

**Cost.** That takes `--yes`. Later traces whose spans were in a hole are then whole only in `rewound/N`.

**Test.** `gaps::a_later_hole_in_the_log_does_not_cost_the_traces_of_lost_windows`
