# FE5. After all nodes were cut off, whole traces are marked for 100 s

**Status:** fixed

**How it shows.** In `tail-chaos` with the seed 576182437, all nodes are cut off from 90.4 to 112.0 s, and a receiver is killed from 123.8 to 128.7 s.
Whole traces had `receiver_outage` until the run's end: 580 and 629 more than the check allows, in two runs of two at 1c7037c8.

**Cause.** `planner/src/senders.rs` dates a silence by taking its real length off the logical time at which its notice entered. But the logical clock had moved by 2.7 s in the cut of 21.6 s.
So the plans have the silences begin at 66.3 to 68.4 s, and the failures at 88.5 s, which therefore explain none of them. Two of their senders had moved to other connections, and an unexplained silence then marks until the end of its lease: from 71.3 to 186.3 s.
A sender's lateness is converted with `logical_millis` a few lines above.

**Fix.** The length is converted by the plans' real time. `logical_millis` was tried first, but knows only the stops in which the planner has held the clock, and none in which it was cut off itself.

**The waits of that run** are [bug 157](157-waits-add-up.md). The receiver is killed while senders still retry, so traces wait for a rest of 45 s and a reach from its return. That is 17 s beyond the check's limit.

**Test.** `lab/checks/receivers/run ETG --seed 576182437 tail-chaos`, and `cargo test -p etg-planner senders::`
