# 41. One valid request stalls a receiver, and can stop all output

**Status:** fixed

**How it showed.** A request of 16 MiB of zstd in a million tiny blocks took 4 to 5 s to decode, on the receiver's only thread. It was stored as it
came, and a collector with a third of a core then timed out on it again and again. Empty blocks of gzip took 1.6 s.

**Cause.** Each block has a fixed cost, and nothing bounded their number.

**Fix.** The blocks of zstd are counted by their headers before decoding, and a body with over 20,000 is refused with 413. Those of gzip cannot be
counted so. A body over 1 MiB is given up after 0.6 s of the thread's CPU time, as retryable, in case the machine is to blame.

**Cost.** A hostile sender with the token can still take 0.6 s for a request, three times what an ordinary 16 MiB take. A sender that flushes zstd
after every span is refused beyond 20,000 spans.

**Tests.** `cargo test -p etg-receive decompress`.
