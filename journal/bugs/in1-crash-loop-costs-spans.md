# IN1 and IN14. A receiver's crash loop costs acknowledged spans

**Status:** fixed

**How it showed.** In an independent check of the intake, a receiver was killed beside a healthy one, ran for 2 s, and was then away for over a lookback. Its sender retried an error throughout. The trace's other spans were trimmed meanwhile (IN1). And after 32 further faults, a sender that was still resting was no longer waited for (IN14).

**Cause.** A failure ended as soon as a process appeared at its address. The second process had claimed no slot, so its own failure stranded nobody. Beyond 32 faults, the oldest were forgotten whether or not their senders had retried.

**Fix.** A failure at the same address, before the senders of an earlier one can all have retried, prolongs that earlier one (`Failure::relapsed_until`). The log's pin, the wait of exposed traces and the length of the backoff all follow from its start and that end. Up to 32 such failures are kept beyond the cap on faults.

**Not chosen.** If the new process inherited the slot, as the report proposed, each crash would begin a new exposure with a short backoff, and traces from before the first crash would not be among the exposed.

**Cost.** In a crash loop the log is pinned, and a dead sender's last traces wait, as if the receiver were away throughout: for the patience at most.

**Tests.** `cargo test -p etg-sim --test scripted -- back_only_between_two_tries through_a_crash_loop_beside`.
