# 1084. While no assembler runs, a trace that is read from the log lacks its newer spans

**Status:** fixed

**How it showed.** All assemblers were down. `/api/etg/recent/ID` gave 404 for a healthy trace that had been acknowledged 3 s before.
For one that had been acknowledged 25 s before, it and `etg show` drew only the spans from before the assemblers' loss: "The streams have 3 spans of it, and no error". The log had all 12.

**Fix.** The search also covers what no plan lists (14bfe048).

**Tests.** `terminal::show_finds_the_spans_that_came_while_the_cluster_was_down`, and `lab/checks/receivers/run ETG --seed 725536852 unkept-chaos`.
