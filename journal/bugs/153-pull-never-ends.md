# 153. A pull that takes longer than its timeout is begun anew for ever

**Status:** fixed

**How it showed.** In the fresh seed 66041000057, whose bucket takes 100 ms and whose collectors cache 2 kB. The output stood still for an hour after the last fault, with "the call took too long".

**Cause.** A segment had 62 requests. A collector that cannot cache it fetches them one after another, which takes longer than a call may. A pull looked at the time only between blocks, and the next call started from the beginning.

**Fix.** After a second, a pull that has fetched something replies with what it has, as it does when its reply is full. The next call goes on from there.

**Cost.** One more call for each second of fetching.

**Tests.** `cargo test -p etg-sim --test scripted a_pull_that_takes_longer`. The seed is frozen as `pull_of_an_uncached_segment_never_ends`, but other changes have moved its timing, and it passes without the fix too.
