# 201. With hundreds of busy streams, a small assembler passes its budget

**Status:** fixed

**How it showed.** An independent check ran 500 files at 40,000 spans a second, killed everything, and started two assemblers in place of three. In one run of three, the leader reached 67.4 MB of 67.1, and in the others 90% of that budget:
`lab/checks/streams/run target/release/etg time-many seed=313771`.

**Cause.** Every cut makes a block of each busy stream, however small. A heap profile had 7 MB of the peak's 28 in the planner's summaries of those blocks, and 4 MB in the blocks that two tables had listed. Neither counted towards
any limit. The planner's bound on its summaries gives way beyond 256 streams, as each keeps up to 128.

**Fix.** Beyond 128 streams, the tables leave room for that, up to half of their own. The summaries grow by an eighth and not by doubling, and a listed block no longer takes twice its size.

With that, one run of the same check on a slower build, which got three quarters of the traffic, peaked at 84%.

Later in a lookback the summaries took 14 MB. So beyond 256 streams the planner now merges those that a window owns already, for whose times nothing waits. With the default reach that leaves about 9 kB for each stream.

That did not bound it, as the blocks that wait to be owned grew with the streams times the reach, and further during an outage. Two more things do:

- The planner indexes less often when more such blocks would wait than fit an assembler that has all shards (`core/src/planner/cuts.rs`). The smallest budget has 12 MiB for them, which is 25,000 blocks, and a larger one an eighth of what it adds.
- What is left is a fixed amount for each stream. An assembler takes 32 KiB from its budget for each beyond 512. If that leaves under 64MiB, it refuses to start and names the budget that would do. So do `etg up` and `etg check`.

With 500 busy files, a reach of 2 minutes and a budget of 64MiB, the assembler took 131 MB before, and 60 MB after.

Partitions that a topic gains later were covered by the first, but not by the second, as a budget is divided only once. So with a topic, an assembler now sets an eighth of what it has beyond the least aside for them
(`cluster/src/limits.rs`), and its tables give way as they come. If the topic outgrows that, the leader halts before it plans any of the new partitions, and names the memory to add. So does one that takes over from a larger leader.
Only the leader checks this, so all assemblers should have the same budget.

**Cost.** With that many streams, a small assembler moves rows and spans to temporary files sooner. Old summaries are coarser, so plans and records are released for deletion later, by up to about a fifth of the lookback.
Where the planner indexes less often, traces wait up to two of those intervals longer. An interval is about the reach, times the busy streams, times the assemblers, over the number of blocks that fit, and at most a quarter of a block's wait.
An outage counts towards that wait, so at the limit, one of 60 s stretched the waits after it from 10 s to 42 s in the simulator.
With the default reach and three assemblers, that begins at about 450 busy streams with 64MiB, and 2,500 with 512MB. Stores with over 512 streams no longer start with 64MiB.
With a topic, 56 MB of the default budget are kept for growth. The cluster halts once the topic grows past about 2,200 partitions, or past 512 with 64MiB, until it is given more memory.

**Tests.** `cargo test -p etg-sim --test scripted many_busy_streams`, `cargo test -p etg --test program -- hundreds_of_streams more_streams_than outgrows_an_assemblers_memory`, `cargo test -p etg-cluster --lib limits::`, and `cargo test -p etg-core --lib history::`.
