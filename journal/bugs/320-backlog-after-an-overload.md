# 320. After an overload on a slow bucket, later traces wait behind its backlog

**Status:** open
**Known issue:** After a receiver was overloaded, traces wait about 25 s for its senders to retry. With nodes of 64MiB and a bucket that takes 100 ms, that backlog can take 10 to 17 s more to work off, so traces that come half a minute after the overload wait longer than 10 s. They are whole. Use a bucket in the same region.

**How it showed.** In the scenario `overloaded` of an independent check, such traces waited up to 11 s, in several runs: `lab/checks/receivers/run ETG --seed 723389267 overloaded`.
There the wait for retries ended 25 s after the overload, and the output was prompt again 13 s later.

**Cause.** In the simulation, the windows that release the backlog are planned one after another, each once the last has all its parts. Each takes about 0.7 s, which is mostly round trips to the bucket, and there are over twenty.
The wait depends steeply on the traffic. It is 17 s if one trace in ten fails, and 8 s at one in twenty.

**Fix.** Not tried. The planner waits for each such window on purpose, so that a collector reads each block once for all shards (`Planner::needs_lockstep`).

**Cost.** None yet.

**Tests.** `cargo test -p etg-sim --test scripted overload::` is a known failure.
