# NF6. Opening a stream that was ended within a record lost that record

**Status:** fixed, in stores of version 14

**Found by** an independent check of the fix of [US1](us1-lines-after-the-end-are-skipped.md).

**How it showed.** A producer stalled within a record, its stream was ended and opened again, and it went on. That record's error was lost. A line that was cut within its ID made up a trace, and protobuf halted the cluster for a tear that was none.

**Cause.** Reading went on at the old end, as if a record began there.

**Fix.** The plans remember how long the fragment is. Once the stream grows, the collector looks at what follows (`source/src/fragments.rs`). If that is the fragment's rest, the next block starts before the fragment.

**Options that were not taken.** These were rejected on paper.

- Always going back. A last line that lacked only its newline would be output twice, and a new writer's first record would be lost in the fragment.
- Taking back the fragment's position. A window may have owned it.

**Cost.** One byte for each block in a plan, and one more read after each such reopening.

**What remains.**

- The stream's later positions are one more than their numbers in the file.
- A line that was cut within its tags is a valid span, so its trace gets both the fragment and the whole line.
- The fragment still counts as malformed, and marks the traces near it. A record of over 16 MiB that the end has cut stays skipped.

**Tests.** `program`'s `reopened::a_record_within_which_its_stream_was_ended_is_read_whole`, and the check NF6.
