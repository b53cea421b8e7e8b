# 77. In the burst, the page, the OTLP exporter and JSON output fall behind

**Status:** open
**Known issue:** When a fifth of 2M spans/s fail, the page, `etg export otlp` and `etg cat --format otlp-json` fall behind by a minute or more. Nothing is lost while retention keeps the traces, and `etg cat --format items` keeps up.

**How it showed.** The burst outputs 385,000 spans a second. On a store of a million failing spans, the page's index took 43,000 a second, JSON 74,000, lines 176,000 and
the OTLP exporter 205,000.

**Cause.** Each reader decodes and converts on about one core.

**Fix.** Not tried. Convert pages in parallel, and list a trace on the page before its terms are indexed.

**Cost.** None yet.

**Tests.** `cargo test -p etg --test program pace::no_thread_of_a_reader` is a known failure. It compares the CPU time of each reader's busiest thread with the time
that the burst takes to output the same spans.
