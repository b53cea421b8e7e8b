# NK6. Some indented JSON in Kafka is cut into malformed lines

**Status:** fixed for new stores

**Found by** an independent check of the connectors.

**How it showed.** An indented request lost its spans if it had a byte-order mark, or its first key on the line of its brace. The status warned.

**Cause.** Indented JSON was known only by a lone `{` on the first line.

**What was tried.** Every newline within an object was joined, by a count of brackets. That passed the check, but a torn line then swallowed all later lines of its record ([NS2](ns2-torn-line-swallows-its-record.md)). That loses valid lines in a documented form, so it was undone.

Starting anew at a `{` that cannot continue the object does not suffice: after `:`, `[` or `,` it can. Only the bytes after the newline tell, and a value is rewritten in place, a few bytes at a time. A fix needs to look ahead.

**Fix.** The reader looks at a value's first 64 KiB before it passes any on (`kafka/src/json_layout.rs`). The value is indented if it begins with well-formed JSON that has a newline in it. A torn line and the lines after it never close, so they stay lines.
Several indented requests in one record are now a line each.

**Cost.** One more search for a newline in each JSON record, and one more pass over the first line of a record that has several. That was not timed.

**What remains.** That guess still lost valid requests, and [was replaced](nw1-span-on-each-line.md).

**Tests.** `program`'s `kafka::reading::indented_json_is_read_however_it_begins` and `a_torn_line_of_json_costs_no_other_line_of_its_record`, `indented_json_of_any_size_is_told_from_a_torn_line` in `etg-kafka`, and the checks NK6 and NS2.
