# NE4. `etg migrate` lost late spans after a short log

**Status:** fixed

**Found by** an independent check of the fixes of the operator's tools.

**How it showed.** Version 5 had output ten traces, and its log had dropped their errors. After the migration each got a span within its lookback. None was output, and nothing was marked.

**Cause.** The plan that the migration hands over watched no copied window. A trace was watched again only if its error was read again.

**Fix.** That plan's `watched` horizon stands at the first copied window that has records.

**Cost.** Time begins anew in the new store, so all traces of the old store's last day are watched for one lookback.

**Test.** `migrate::a_trace_whose_error_a_short_log_has_dropped_still_gets_late_spans`
