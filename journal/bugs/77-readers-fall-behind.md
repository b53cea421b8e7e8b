# 77. In the burst, the page, the OTLP exporter and JSON output fall behind

**Status:** fixed

**How it showed.** The burst outputs 385,000 spans a second. On a store of a million failing spans, the page's index took 43,000 a second, JSON 74,000, lines 176,000 and
the OTLP exporter 205,000.

**Cause.** Each reader decodes and converts on about one core.

**Fix.** `etg cat` converts whole traces to JSON or lines on up to 12 threads, and prints them in order (`etg/src/commands/cat/parallel.rs`). The output is the same, byte for byte. On a busy machine, its busiest thread now takes
3.6 µs for a span of JSON, where it took 17. The burst leaves 2.6 µs, and reading alone took 2.1 there. It was not measured on a quiet machine.

The other two were looked into, and no fix was built.

- The index spends 17 µs on a span in the thread that decodes, a third of it in the allocator, and 3 µs in the one that writes to SQLite. So the writer alone is too slow. And `etg query` has
  one heap for all threads, which keeps it within its budget ([52](52-query-memory.md)), so further decoders would queue for its lock.
- The exporter has one request in flight, on which its list of refused traces relies. The burst is some 700 MB a second, so it would need several.

**A second look** searched profiles for a plain defect, and changed no code. `perf record` watched `etg query` and `etg export otlp` on the store of
`etg generate streams --streams 2 --reach 2000 --format otlp-proto --spans 200000 --failing 1`. It was the tests' build, on 32 cores at a load of 70, so the times are too long for a quiet machine.

| Reader | Its busiest thread in the test, where 0.26 s are allowed | Where the time goes |
|---|---|---|
| The page | 3.15 s | 81% in the thread that decodes, and 18% in the writer. The allocator has 29% of all, and no other function over 6% |
| The exporter | 0.74 s | One thread: 45% in the kernel, much of it for fresh pages, 13% in copying, 9% in decompressing and 5% in parsing |
| JSON | 0.40 s | Not profiled |

- The page does repeat work: a resource of under 4 KiB is decoded and hashed again for each span. But with no decoding at all, the writer would still take 0.7 s. It would need several databases, or fewer terms.
- The exporter reads a batch, encodes it and awaits the answer, one after another. The test counts only CPU time, so to overlap the wait would not help it. Without any of the kernel's share it would still take 0.4 s.
  It needs several threads and several requests in flight, each with its own batch in memory, and a checkpoint that moves only past what all of them have delivered. That was not built.

**Since then** the page has a new index, and [exporters work on several threads](../parallel-export.md). `etg cat` converts every format, and applies conditions, on up to 16 threads, and prints on one more.

The test below then passed by so little that it failed on another machine. The thread that reads the store took 0.17 to 0.24 s of the 0.26 s for JSON, on a machine with a load of 100 to 250. Each line includes those above it.

| Change | That thread, beside the old program in the same minute |
|---|---|
| Pieces of traces go to the other threads, and another one prints | No gain. The guess was that printing and growing buffers were the cost |
| Pieces are slices of their page | 0.19 s against 0.23 s |
| The next three pages are decompressed and expanded on threads of their own | 0.09 s against 0.17 s. An item with its resource has three times the bytes of its span, and writing those was the cost |

**Cost.** `etg cat` took 130 to 175 MB on that store, where it had taken 50 to 90. Parquet took 390 MB, and its file is 15% larger, as each thread makes row groups of its own.
The tree and Parquet were not timed in a live burst: they take 15 and 30 µs of CPU time a span, so 6 and 12 cores.

**Tests.** `cargo test -p etg -- json_is_converted_by_other cat_prints_what_one_thread no_thread_of_a_reader`. The last compares the CPU time of each reader's
busiest thread with the time that the burst takes to output the same spans.
