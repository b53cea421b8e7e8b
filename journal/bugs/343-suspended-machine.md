# 343. After a suspension of the machine, traces are partial and have no mark

**Status:** fixed

**How it showed.** In an independent check with real processes, whose monotonic clock left out a stop of 30 s, as Linux does when it suspends a machine. A sender retried 15 s after the wake. Its trace had come out without that span, and unmarked.
After a plain pause of the same length it was whole.

**Cause.** A node read the clock that counts from the boot once, and added monotonic time to it. So no receiver reported a fault, no planner saw a gap in its cuts, and collectors vouched for streams that they had not watched.
The time limits of [241](241-rule-is-added-while-the-leader-is-away.md) and [290](290-acknowledged-into-a-gap.md) did not run out either.

**Fix.** Every node compares the two clocks. Once they have parted by 100 ms, it replaces its process with a new one (`etg/src/node/suspension.rs`). A suspension is then a kill and a restart in one boot, whose length is already measured ([171](171-restart-with-a-clock-that-is-behind.md)).
The process ID stays, so `etg up` has no part in it, and a node without a supervisor goes on too. The check precedes every step that makes a plan, a report or an acknowledgement, and every answer to a call. A timer would let one node
tell another, which has already restarted, that the last cut was recent. A node that was told to stop exits with 1 instead.

An independent check found two flaws in that, as the network comes back later than the processes. A receiver on `0.0.0.0` had no route yet, so it counted as one at another address, and all traces were 24 s late and marked for ten minutes.
And a node that listens on one IP address exited. The new process now inherits the old one's name for the machine, and waits for its address.

Two other ways were rejected. To read the other clock in the receiver's reports would leave files and Kafka out. To replace the monotonic clock in the whole process would put off every wait with a deadline, which the kernel measures on the real one.

**Cost.** Each wake costs what a restart of those nodes does: tables are rebuilt, connections are closed, metrics start from zero, and traces wait for senders' retries and are marked. The flags, the configuration and the program are read again, and a port 0 is chosen again.
A node whose flags name a host exits if that name cannot be resolved at the wake. A receiver that is suspended in its drain counts as killed. Each check reads two clocks.

**Tests.** `cargo test -p etg --test program suspension::`, with receivers and with files. They move the boot's clock through a preloaded library. No test suspends a real machine. An independent check moved that clock by 60 ms to 8 hours, also with Kafka and during a start, and nothing was lost.
On macOS the check compares the corresponding clocks, which was not run.
