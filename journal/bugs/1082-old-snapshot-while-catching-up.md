# 1082. A page that is catching up calls a trace "still arriving" long after its output

**Status:** fixed

**How it showed.** A server without an index was started 34 s after a held trace had been output. Twelve seconds later, on a bucket with a long tail, Jaeger's API gave that trace's old snapshot:
"Still arriving: waiting for the server span… The index is catching up. Spans that came late may not be shown yet." A snapshot lacks the trace's mark, and may lack spans that were not late.

**Fix.** Until the index has caught up, a snapshot gets 503, unless the request has `incomplete=1`.

**Test.** `OLD_ETG=… lab/checks/receivers/run ETG upgrade-readers`, which met it once in 2,287 answers.
