# FD6. Whole JSON records on one line were all skipped

**Status:** fixed for lines of up to 16 MiB

**Found by** an independent check against other tools' known failures.

**How it showed.** A Collector with `append: true` was killed while a record's newline was in its buffer, and went on in the same line. Three kills cost 180 of 1,500 error traces, all of which were whole in the file.

**Cause.** A line had to be exactly one JSON value.

**Fix.** A line that fails as a record is cut at zeros, and before each object that cannot belong to what precedes it (`span/src/otlp/shared_line.rs`). The whole records are joined into one request, at the line's position.
That also saves the record after a torn one, which a kill leaves more often. If anything else is in the line, it still counts as a skipped record, and marks the traces nearby.
A bare `ResourceSpans` has no key that only a record begins with, so it was lost after a tear at `[`, `,` or `:` (FF8). It is now looked for at the end of each piece that is torn.
A block that version 15 has indexed is read again without this if its digest asks for that.

With `--input lines`, a line that follows zeros is still skipped, but now marks the traces nearby.

**Cost.** None for a valid record, as only a line that has failed is searched.

**What remains.** A line of over 16 MiB is divided as one record, so it is skipped and marked as before.
So is a bare `ResourceSpans` after a request that was torn just where one of its own would begin. The line is then byte for byte that request, torn after a whole element, and a torn record yields no span.

**Tests.** `program`'s `json_forms::whole_records_are_read_whatever_shares_their_line` and `so_is_one_in_which_version_15_has_skipped_shared_lines`, `lost_lines::a_line_that_follows_zeros_marks_the_traces_nearby`, and `shared_line` in `etg-span`.
