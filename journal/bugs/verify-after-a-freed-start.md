# `etg verify` checked nothing after the freed start of a protobuf file

**Status:** fixed

**Found by** an independent check.

**How it showed.** It found 0 spans in the streams, and called the store right so far.

**Cause.** A freed start ends within a record. The reference took the rest of that record for a length, and so passed over all later ones.

**Fix.** The reference gets each file from its first whole record on, which is found as `etg accept-gap` finds it. Tears after that place are now looked for too.

**Cost.** What is left of the files is copied to the temporary folder for the check.

**What remains.** A freed start of under 4 KiB is not recognised.

**Tests.** `program`'s `verify::the_records_after_a_freed_start_are_checked_even_if_that_ends_within_one`.
