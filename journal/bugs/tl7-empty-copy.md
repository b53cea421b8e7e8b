# TL7. One machine with an empty copy doubles spans and halts the cluster

**Status:** fixed.

**Found by** an independent check of the operator's tools.

**How it showed.** One of three machines returned with an empty copy, which its shipper filled 3 s later. All three halted, or 745 of 1,755 traces had a span twice.

**Cause.** The folder that may rotate was known by the number of its inode, which is the same at the root of every disk, and each `etg up` gave that role to its own. The empty copy then counted as a truncation.

**Fix.** The leader records it once it has seen two copies, and follows no rotation from then on. `etg up` leaves an existing map alone. See [the account of the bytes of files](../accounting-for-files.md).

**Cost.** To follow rotations again in the last copy takes `etg init`.

**Test.** `program::machines::a_machine_that_returns_with_an_empty_copy_doubles_no_span`.
