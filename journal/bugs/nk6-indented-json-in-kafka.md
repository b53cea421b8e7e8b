# NK6. Some indented JSON in Kafka is cut into malformed lines

**Status:** open

**Found by** an independent check of the connectors.

**How it showed.** An indented request lost its spans if it had a byte-order mark, or its first key on the line of its brace. The status warned.

**Cause.** Indented JSON is known only by a lone `{` on the first line.

**What was tried.** Every newline within an object was joined, by a count of brackets. That passed the check, but a torn line then swallowed all later lines of its record ([NS2](ns2-torn-line-swallows-its-record.md)). That loses valid lines in a documented form, so it was undone.

Starting anew at a `{` that cannot continue the object does not suffice: after `:`, `[` or `,` it can. Only the bytes after the newline tell, and a value is rewritten in place, a few bytes at a time. A fix needs to look ahead.

**Tests.** The check NK6, which is expected to fail.
