# 251. A second consumer group that comes only as late records is never awaited

**Status:** fixed

**How it showed.** In an independent check, one group consumed each message at once, and another 5 s later, with a reach of 2 s. Every trace was partial and had no mark, also long after the second group's spans had come as late records:
`lab/checks/streams/run target/release/etg late-group`.

**Cause.** A message that had one consumer was no open end, so its trace left after the reach, and the record of that release did not name it. The slower group could only be learned from a trace that something else had held.

**Fix.** The record names each message with the groups that have consumed it, among the 32 ends of [250](250-late-span-before-an-excuse.md). A late consumer of another group, or a first link, raises the number that the destination awaits (`hold/src/late.rs`).
The traces that are due before that late record still lack the span, as nothing has announced it.

**Cost.** 18 bytes in the record for each message, and 6 for each group. After one such late consumer, the traces of that destination wait for as many for a day, as they do after a prompt one.

**Tests.** `cargo test -p etg-sim --test scripted -- only_as_a_late_record of_the_same_group`
