# 201. With hundreds of busy streams, a small assembler passes its budget

**Status:** partly fixed
**Known issue:** With a reach in time, an assembler keeps up to 20 kB for each busy file or partition while it leads, and 15 kB more with the default reach for each shard that it has. A budget of 64MiB has room for only a few hundred. With more, add 100 kB for each stream to `--assembler-memory`. The output is right in any case.

**How it showed.** An independent check ran 500 files at 40,000 spans a second, killed everything, and started two assemblers in place of three. In one run of three, the leader reached 67.4 MB of 67.1, and in the others 90% of that budget:
`lab/checks/streams/run target/release/etg time-many seed=313771`.

**Cause.** Every cut makes a block of each busy stream, however small. A heap profile had 7 MB of the peak's 28 in the planner's summaries of those blocks, and 4 MB in the blocks that two tables had listed. Neither counted towards
any limit. The planner's bound on its summaries gives way beyond 256 streams, as each keeps up to 128.

**Fix.** Beyond 128 streams, the tables leave room for that, up to half of their own. The summaries grow by an eighth and not by doubling, and a listed block no longer takes twice its size.

With that, one run of the same check on a slower build, which got three quarters of the traffic, peaked at 84%.

Later in a lookback the summaries took 14 MB. So beyond 256 streams the planner now merges those that a window owns already, for whose times nothing waits. With the default reach that leaves about 9 kB for each stream.

This does not bound it. With still fewer summaries for each stream, those within the reach would be merged, and traces would wait for the newest block of each. The listed blocks would have to move to the temporary database. Neither was built.

**Cost.** With that many streams, a small assembler moves rows and spans to temporary files sooner. Old summaries are coarser, so plans and records are released for deletion later, by up to about a fifth of the lookback.

**Tests.** `cargo test -p etg --test program hundreds_of_streams`, `cargo test -p etg-cluster --lib leave_room_for_the_blocks`, and `cargo test -p etg-core --lib history::`, in which `the_histories_of_two_thousand_streams_…` is a known failure.
