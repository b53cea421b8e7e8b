# 4. A trace that is still growing is cut, and its end is later dropped

**Status:** fixed

**How it showed.** A job handled an error and then reported a step every second. It was output after 60 s, or at 4 MiB with each span's resource counted, and once a lookback had passed its further spans were in no output at all.

**Cause.** The hold ran from the first error. A large trace was never held. Only an error renewed the watch for late spans.

**Fix.** The hold runs from the last new span, and ends within a lookback of the first error. A large trace is searched for open ends a span at a time, and is held like any other (see [86](86-whole-giant-is-marked.md) for one of over 32,768 spans): up to 500,000 spans or 512 MiB, or until it would keep a short log from being trimmed. Beyond 32,768 spans a Bloom filter tells copies from growth, since an independent check found that resent requests kept a finished job waiting. Each late record with a new span renews the watch, so what a trace does not get is in late records for as long as it grows.

A trace that is still growing a lookback after its first error is output then, with a mark, and no design can avoid some such limit. Take an ID that has leaked and gains a span every second for ever. It has an error, so it must be output at some time, and never changes afterwards.
A job that sends the same spans, and ends a second after that time, gives the same input until then and is cut. The guarantees list this under [what no design can fix](../reasons-for-the-limits.md#what-no-design-can-fix). A longer `--lookback` keeps longer jobs whole.

**Cost.** A row takes 16 bytes for a span, and not 8. A growing trace keeps plans, postings and temporary files for up to a lookback and not a hold, and a takeover reads those plans. An ID that has leaked makes late records for as long as it is used. A trace of over 4 MiB gets no further snapshots. The formats of records and saved rows have changed. The tests that demanded a cut at the hold or at 4 MiB now demand a whole trace, and the simulator's checkers count the hold from the last new span.

**Tests.** `hold::a_job_that_outlasts_the_hold_is_whole_through_a_takeover`, `hold::a_large_trace_is_held_for_its_open_end_like_any_other` and `hold::a_trace_that_grows_for_many_lookbacks_loses_no_span`: `cargo test -p etg-sim --test scripted hold::`
