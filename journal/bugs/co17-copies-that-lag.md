# CO17. Copies of a file that lag made traces partial

**Status:** fixed, for lags longer than the time between two cuts

**Found by** an independent check of the connectors.

**How it showed.** With a reach in time. Five machines each wrote one file and had the others 10 s late: about 70 of 300 traces lacked a span, with no fault. With two copies, all traces under way lacked one when the fresh copy's collector was killed or paused. None had a mark.

**Cause.** A span was timed by the furthest copy among four collectors, but time went on passing when only a slower copy could be read.

**Fix.** Collectors name their copy in answers to probes, and each cut asks one collector of every copy. It takes the longest ends, and covers only the time up to its request less the lag of the slowest copy (`planner/src/copy_lag.rs`). That lag falls only while every copy answers, and plans pass it to the next leader.

**Options that were not taken.** These were rejected on paper.

- Cutting at the shortest copy. One stuck copy would stall its stream while time passed for the others, which cuts traces that are whole today.
- Covering the time of the newest cut that all copies have reached. When the fresh copy is lost, the slow one reaches the last such cut, and time jumps by the whole lag.
- Asking all collectors. On one folder that is 64 calls a cut for nothing, and any lost collector would delay one.

**Cost.** Traces wait longer by the lag. A copy that stops growing delays them by up to 30 s, for about a minute. Each cut makes one call for each copy. Collectors on one folder of one machine get no further query, and have no lag.

**What remains.**

- A lag below 0.4 s goes unseen, and can use up that much of the reach if the fresh copy is lost.
- A lag that no two copies have ever shown cannot be known, as when a machine is lost before its file had any line.
- A copy that stands still for over 30 s is not waited for, so a copy that was made every 50 s cut traces once the fresh one was lost. The leader now remembers such a round, which counts as the lag while any copy is out of reach (`leader/src/standstills.rs`).
  A first version took the loss of the longer copy for the end of a round, which was then too short.
  To wait for it always would let one broken copy delay all traces by minutes. A round of over five minutes counts as five, and a leader that takes over must first see one end.

**Tests.** `copies::` in the simulator's scripted tests.

A first version learned the copies in a probe loop of its own. That repeated the probes by which an assembler connects, and with it `leadership::a_store_that_is_slow_for_all_assemblers_changes_no_leader` saw a second leader. Why a few more probes had that effect was not traced.
