# NK6. Some indented JSON in Kafka was cut into malformed lines

**Status:** fixed, for new stores

**Found by** an independent check of the connectors.

**How it showed.** An indented request lost its spans if it had a byte-order mark, or its first key on the line of its brace. The status warned.

**Cause.** Indented JSON was known only by a lone `{` on the first line.

**Fix.** A newline is joined if it lies within an object (`kafka/src/json_layout.rs`). That also reads several indented requests in one record. The manifest says which rule a store has, since its positions depend on that.

**Cost.** The first 4 KiB of each JSON record are scanned once more, and all of one that has a newline there. Within one record, a line that is torn outside of a string takes the following ones with it, with a warning and marks.

**What remains.** A store that has begun keeps the old rule. A request whose first line has over 4 KiB must be on one line, as scanning every record would slow the usual case.

**Tests.** `program`'s `kafka::reading::a_request_in_json_is_read_wherever_its_lines_are_broken`, and the check NK6.
