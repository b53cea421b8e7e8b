# US1. Lines that followed a `.done` file were skipped in silence

**Status:** fixed, except in a store whose streams have all ended

**Found by** an independent check of plain use.

**How it showed.** For a silent stream the status advised to end it. Then its producer came back. Of the next 20 error traces, 5 were never output and 15 lacked a span, while the status said `flowing`. The next start was refused for good.

**Cause.** A cut asked only for the ends of open streams, and nothing could undo an end. By the code, the same went for partitions that an interrupted run with `--stop-at-end` had ended.

**Fix.** Each cut also looks at the ended streams, after the open ones. If one has grown and is still final, the leader halts before the planner hears of that cut, so no trace is decided without the new lines.
If it is no longer final, because its `.done` file is gone, the planner opens it again (`planner/src/reopening.rs`). The error and the status both name that step.

With a reach in lines, windows may have passed the positions that the stream now gets. The plans record those (version 14). Their errors are output with a mark. Without that record, the window rule would take such an error for one that was output early, and leave it out.

**Options that were not taken.**

- Opening the stream although its `.done` file is there. A restart is promised to refuse that, and the stream would end again at every cut.
- Only halting. The operator who had followed the advice would still have lost the store.
- Shifting the stream's positions to those of the others. That suits a producer that has lost lines, but breaks the reach for good for one that catches up. Padding serves the first kind.

**Cost.** Two `stat` calls a cut for each ended file. No trace is output early while a reopened stream is behind the windows.

**What remains.**

- Once all streams have ended the store is finished, and cannot go on. The status's advice says so. Nodes that were started by hand have exited by then, and only the next `etg up` or `etg init` names the growth.
- With a reach in lines, traces that were output while the stream was ended lack the spans that it gets later, and have no mark. The log says so when it is opened.
- An ended file that no collector can look at holds nothing up, so its growth is noticed only once one can.
- No test opens a partition again.

**Tests.** The three in `reopened::` of the program's tests.
