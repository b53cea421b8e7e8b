# 77. In the burst, the page, the OTLP exporter and JSON output fall behind

**Status:** partly fixed
**Known issue:** When a fifth of 2M spans/s fail, the page and `etg export otlp` fall behind by a minute or more, and `etg cat --format otlp-json` can fall behind too. Nothing is lost while retention keeps the traces, and `etg cat --format items` keeps up.

**How it showed.** The burst outputs 385,000 spans a second. On a store of a million failing spans, the page's index took 43,000 a second, JSON 74,000, lines 176,000 and
the OTLP exporter 205,000.

**Cause.** Each reader decodes and converts on about one core.

**Fix.** `etg cat` converts whole traces to JSON or lines on up to 12 threads, and prints them in order (`etg/src/commands/cat/parallel.rs`). The output is the same, byte for byte. On a busy machine, its busiest thread now takes
3.6 µs for a span of JSON, where it took 17. The burst leaves 2.6 µs, and reading alone took 2.1 there. It was not measured on a quiet machine.

The other two were looked into, and no fix was built.

- The index spends 17 µs on a span in the thread that decodes, a third of it in the allocator, and 3 µs in the one that writes to SQLite. So the writer alone is too slow. And `etg query` has
  one heap for all threads, which keeps it within its budget ([52](52-query-memory.md)), so further decoders would queue for its lock.
- The exporter has one request in flight, on which its list of refused traces relies. The burst is some 700 MB a second, so it would need several.

**Cost.** `etg cat` takes up to about 60 MB more memory, and a tenth more CPU time.

**Tests.** `cargo test -p etg -- json_is_converted_by_other it_prints_what_one_thread`. `pace::no_thread_of_a_reader_is_too_slow_for_the_burst` is still a known failure. It compares the CPU time of each reader's
busiest thread with the time that the burst takes to output the same spans.
