# 192. Restarts within an outage of all receivers make whole traces be marked for longer

**Status:** open
**Known issue:** If receivers restart while none can accept, as on a full disk, and the leader changes before it can store a plan, the traces of up to about 50 s after the fault (longer with gRPC senders) can be marked `receiver_outage` although they are whole. The guarantees say 10 s. No mark is missing.

**How it showed.** In an independent check, a disk was full for 70 s, and the receivers were restarted seven times in it. 145 whole traces that began 25 to 34 s afterwards were marked.

**Cause.** It probably came with the fix of [bug 171](171-restart-with-a-clock-that-is-behind.md), which distrusts the wall clocks if they show a shorter outage than the clock that counts from boot. A new leader measures the two from different events: the first from the last process that seemed ready for a moment, and the second from the last one that its plan knows. This was read from the code, and not traced.

**Fix.** Not tried. Both measures could start from the same process. A mistake in that would lose marks, which is worse than this.

**Cost.** None yet.

**Tests.** `cargo test -p etg-sim --test scripted restarts_within_a_fault_mark` is a known failure.
