# 153. A pull that takes longer than its timeout is begun anew for ever

**Status:** open
**Known issue:** If collectors cannot keep one segment of a slow bucket's log in their cache, the output can stop with "the call took too long". This was seen only in the simulation, with a cache far below that of the smallest budget. Give the collectors more memory.

**How it showed.** In the fresh seed 66041000057, whose bucket takes 100 ms and whose collectors cache 2 kB. The output stood still for an hour after the last fault.

**Cause.** A segment had 62 requests. A collector that cannot cache it fetches them one after another, which takes longer than a call may. The next call starts from the beginning.

**Fix.** Not tried. A pull could reply with what it has before its time is up, as it does when its reply is full.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen pull_of_an_uncached_segment_never_ends`, which failed when it was frozen. Later changes have moved its timing, so that it passes.
