# 503. A torn record loses the rest of its file

**Status:** fixed, wherever the bytes show a tear

**How it showed.** In an independent check, 100 intact records followed half a record in a file of protobuf. Their 100 failing traces were missing, 100 others were partial without a mark, and `etg verify` said "right".

**Cause.** Every later length was read from the middle of a record, and what it covered was skipped as malformed. The reference did the same.

**Fix.** A record that cannot be used, or is still incomplete, is searched for the start of a valid one. If there is one, the cluster halts. See [the design](../unusable-input.md).

**A loss that was left.** Later records could fill the torn one's last text exactly, and were then taken for part of it. Now each record of a file is searched for another at its end (`source/src/filled_tears.rs`).
It is torn if that lies in a string which is no UTF-8. That costs one vectorised pass over files of protobuf, which was not timed.

**A halt that was left.** A span that quotes a whole record halted the cluster, if its writer paused after the quote or a malformed record followed. Now an unfinished record gets 15 s to be finished, so a real tear halts that much later.
And a valid record is torn only if the records in it follow each other up to its end, or as [NS1](ns1-second-tear-costs-whole-records.md) says.

**What cannot be fixed.** Two pairs of files have the same bytes, so no reader can be right about both of a pair.

- A record whose last value is bytes, or valid UTF-8, and ends with a quoted record, equals a torn one that this record has filled. It is read as a quote, or any service could halt the cluster.
- A writer that pauses for over 15 s after a quote has written the same as one that died there and was succeeded. That halts, and a restart goes on once the record is finished.

**Tests.** `program`: `unusable_input`. `etg-source`: `tears`.
