# 960. A slow assembler keeps its shard, or keeps getting it back

**Status:** fixed

**How it showed.** In `target-slow-machine` at 100,000 spans/s on a busy machine, waits grew steadily to 19 s, and no shard moved. In the simulator, an assembler whose requests took 0.7 s lost its shard and
got it back every 20 s.

**Cause.** A shard left only an assembler that made no progress. And its home got it back once it had stopped gaining, even if it was still 3 s behind.

**Fix.** If one assembler's parts have taken three times as long as the others' for 3 s, a second is asked beside it, and gets the shard by answering first (`leader/src/lag.rs`). A home whose parts are that late does not get its shard back.
The first form of this also relieved shards whose rows did not fit the memory. With a million held traces on nodes of 64 MiB, two assemblers then took each other's shards in turn, for 10 to 38 s each time. Such shards are now left alone.
In one more such run of `target-slow-machine`, on a less busy machine, the shard moved once. Waits peaked at 12.1 s, and then stayed under 9 s.

**Cost.** A shard that is slow anywhere is worked on twice for 15 s in 80. A slow home is asked in vain for 20 s in 80. The only shard of a store has no others to be compared with.

**Tests.** `cargo test -p etg-sim --test scripted the_shard_of_a_slow_assembler`, and `cargo test -p etg-leader --lib lag`.
