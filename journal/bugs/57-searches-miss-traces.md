# 57. Searches missed traces, and contradicted the lists

**Status:** fixed

**How it showed.** Jaeger's API showed `span.kind` and `otel.status_code`, and found nothing by them, nor did the page by `service.name`.
After a late error, the list and the group kept the old origin, and `origin:` found only the new one. Asked for `1a22`, the API could give
the trace `01a22`.

**Cause.** Those tags were made only for display. A merge replaced the terms alone. Any padding of an ID was taken for the same ID, also in
lines.

**Fix.** One function makes those tags for display and for search. A merge moves the trace's group, start, entry and counts. With lines, an
ID must match exactly, unless it has the 16 or 32 digits to which Jaeger's API pads a shorter one.

**Cost.** A few more terms for each trace. The index is rebuilt.

**Tests.** `cargo test -p etg --test program -- every_tag_that_jaegers a_late_error_moves an_id_of_lines`
