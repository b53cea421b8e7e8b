# US2 and US13. Valid lines hid an error in silence

**Status:** a limit of the format. Such lines are counted and reported, and mark the traces near them. Their errors are still lost.

**Found by** an independent check of plain use.

**How it showed.** US2: a writer was killed within a line, and its successor appended. Of 19 errors after such tears none was output, 11 went to healthy traces, and nothing was logged.
US13: `error=1` was no error before a space, and lines that ended in a carriage return alone were one line.

**Cause.** The tags of a line may hold any byte but the newline, so all these lines are valid.

**Why the reading stays.** A producer may mean the same bytes as one span: one whose last tag quotes a line, or has the value `1 `. The format promises to keep that span as it is, and no reader can be right about both.

**Fix.** Such a line is counted and logged with its position, and the status warns. It runs into another if one of its fields ends like a trace ID, and is followed by a start time within a day of its own and by seven more fields.
The manual tells writers to begin with a newline.

A first version took any hex digit for the end of an ID, and shared the log's rate limit with malformed lines. Binary tags in a test's traffic then crowded a malformed line out of the log.

**Marks.** The swallowed line may be a span of any trace, and the torn one may have got an error that is not its own. A mark is true under both readings, as it says only that a trace may lack spans.
So from version 14 on, a line that runs into another marks the traces near it `near_gap`, as [a skipped record](504-skipped-record-marks-nothing.md) does. Blanks after the last tag hide no span, and mark nothing.
To mark only the two traces would need the second ID, whose start is unknown if the tear follows a hex digit.

**Cost.** A producer whose tags quote whole recent lines gets needless marks. The fast path now counts the separators of a whole line, and lines with two or more `|` in their tags take the full parser. That was not timed. Plans have three more bytes for each block.

**What remains.** The errors in those lines are still not output. A line that is torn within its trace ID only gives the next one a longer ID, which nothing shows.

**A second attempt.** The proposal was to ignore blanks at a line's end, to end a line at a carriage return before a valid line, and to index a swallowed line too. Each breaks a sentence of the released format:

| Proposal | The format says |
|---|---|
| `error=1 ` is an error | A tag must be exactly `error=1` or `error=true` |
| A carriage return ends a line | It is an ordinary byte in tags, positions count newlines, and lines are output as they stood |
| Such lines count as malformed | A malformed line has too few fields, a bad ID or a bad start time, and belongs to no trace. These lines must be output with theirs |
| A swallowed line is a span too | Tags are all that follows the eighth separator, and no trace without an error span is output |

What the format leaves open was done. The user's own rules ignore spaces and tabs after a value, so `--error-rule error=1` finds the first kind, and the warning says so. A first version also ignored carriage returns, which a test of the format refused.
A line that is torn within its start time is malformed together with the next, and now marks the traces near it too.

**Tests.** `program`'s `lines::lines_that_are_valid_but_may_hide_an_error_are_counted_and_reported` and `a_trace_is_marked_if_a_line_near_it_may_have_swallowed_one_of_its_spans`.
The checks US2 and US13 still fail. They demand another reading, or that these lines count as malformed, and the format rules out both. US2w and US13w beside them demand the warning and the mark.
