# IN13. A sender is cut off while no assembler runs

**Status:** fixed

**How it showed.** In an independent check of the intake, a cut and the only assembler's absence both lasted 30 s. The sender retried 14 s later. Its trace was out by then, partial and unmarked.

**Cause.** The sender's backoff was taken from the cut's length in logical time, which leaves out the time without a planner. The same went for a sender that is stuck at a failed receiver.

**Fix.** After a failure of 5 s or more, a receiver repeats its notice with the whole length, just before the answer. That needs no new kind of notice, which a released node could not read. A receiver's failure records how much of it no planner saw.

**Cost.** One more notice for each such failure. If a machine reboots while the leader changes, its absence has no measure, and its senders get the longest backoff.

**Tests.** `cargo test -p etg-planner real_length_of_its_failure`, `an_absence_that_no_planner_saw`, and the case IN13.
