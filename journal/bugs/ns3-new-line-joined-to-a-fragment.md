# NS3. A new writer's first line was joined to a fragment

**Status:** fixed

**Found by** an independent check of the fix of [NF6](nf6-reopened-within-a-record.md), which had caused it. No release had it.

**How it showed.** A stream was ended within a line, and opened again for a new writer. In JSON that was cut after a colon, the new writer's first error was lost. After a cut within an ID of 16 digits, it was output under an ID of 30.

**Cause.** Whatever could be the fragment's rest was taken for that.

**Fix.** A line with the key `resourceSpans`, or that of another outermost object, is a request of its own, as no inner object has such a key. A line of the format `lines` stands alone if its ID is then nearer in length to one of the IDs in the 64 KiB before it.

**Options that were not taken.** Parsing both readings of JSON would take a read of up to 1 GiB.

**Cost.** Up to 64 KiB more are read after such a reopening.

**What remains.** If a stream's IDs have both lengths, the bytes do not tell the two cases apart, and the line is joined.

**Tests.** `program`'s `reopened::nor_is_it_if_it_could_go_on_from_there` and the one after it, and the check NS3.
