# 156. With records of 1 MB and tiny limits, the simulated cluster all but stands still

**Status:** open
**Known issue:** In the simulation, records of 1 MB hold the output up for over 30 s if collectors can keep only 2 kB of indexes. That is far below the smallest budget, and it has not been seen with real nodes. If the log says "the call took too long" again and again, give the collectors more memory.

**How it showed.** In the [fresh seeds](../fresh-seeds.md) 108052000018 and 108053000025. In the first, takeovers took 15 s and a call timed out. The second went on, but by one offset a second.

**Cause.** Such a collector reads about ten of those records again for one call. The simulator charges that at 1 MB/s, and only after the call, so the collector does not see the time pass after which a real one answers in part.

**Fix.** None. A simulator that charges the time as the records are read was tried, and the scenario fails with the same message. So the late charge is not the whole cause.

A trace of the messages shows the rest as a lack of capacity. The only collector takes about 0.6 s for each reading of a record, and keeps no index. It reads one to refuse it for too many errors, to index it, to list its keys, and for each pull. Calls queue for seconds, so assemblers seem stuck, and each takeover lists the keys from the start again.
With 1 MB for indexes and nothing else changed, the frozen scenario ends after 62 s and breaks no promise. With 2 kB it is given up at 178 s. The frozen scenario was left as it is.

A later trace shows one call reading 15 adjacent blocks again, each with a fetch of its own, and taking 10 s. One reader for a run of adjacent blocks would fetch each Kafka batch once. That is not built: the indexer ends a block where its reader's interval ends.
The seed 2105109190059 was thought to be this bug, and has [another cause](vs2-late-trimming-in-fresh-seeds.md).

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen large_records_outgrow_a_tiny_index_cache` is a known failure.
