# 88. A leaked ID at the full rate delays other traces

**Status:** fixed

**How it showed.** `etg-lab bench real-leaked-id --seconds 15` waited 18.7 s and 20.1 s in two runs. At bfd119b it waited 8.0 s. The fixes of bugs 4 and 14 caused it, and are kept because those lost spans.

**Cause.** The trace was held until it had 500,000 spans, and was then released with the reach of spans that lay ahead: 1.8 million in one window, for which readers waited. Each of its late spans then moved up to
512 KB of its row's sorted hashes, and had its resource hashed again as it was written.

**Fix.** A trace that is over the cap, and has over 32,768 entries ahead, is released without those. The record of its release says so, and they become late records as their blocks are owned. Late spans are taken into their row in bulk, and
a resource that a page has is compared and not hashed.

**Measured.** At b13376e that benchmark passed three runs of three on an idle machine of 32 cores, with longest waits of 9.6, 9.0 and 9.0 s. Between them, bfd119b waited 9.8, 7.9 and 7.9 s.
There is little to spare, and it has not been run for longer than 15 s. One shard's thread pulls, sorts, writes and remembers every late span. On an overloaded machine that took 4 µs a span, or four fifths of a core at 200,000 a second.
Of six earlier runs on a shared machine, one passed. In three the sender fell 15 to 169 s behind, which proves nothing, and two were cut off.

**Cost.** Such a trace has up to a reach of spans less, and its late records as many more. It was marked before too. The record of a release has a new field, in version 7 of the store.

**Tests.** `cargo test -p etg-sim --test scripted without_the_reach_of_spans`, `cargo test -p etg-cluster --lib late_spans_are_taken_in_bulk`, and that benchmark.
