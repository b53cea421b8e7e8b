# KA7. A route is swept while its trace is still remembered

**Status:** fixed

**Found by** an independent check of bugs that had only been read.

**How it showed.** Copies of a span renewed a trace for longer than the retention. Its next late record missed the exporter with `--where`.

**Cause.** Routes were swept with the records of their windows. A renewal writes a new record and outputs nothing, so no exporter saw it.

**Fix.** A sweep reads the retained records, and keeps the keys of the traces that those renew. Saving the route at each renewal would have cost every such exporter a further read of each part.

**Cost.** A sweep reads all retained records. So it waits until a third of the routes are due, and only the first share makes it.

**Tests.** `export::identity::a_late_record_follows_a_trace_that_only_copies_have_kept_in_memory`.
