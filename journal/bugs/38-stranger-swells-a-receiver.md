# 38. A client without a token takes a receiver far past its budget

**Status:** fixed

**How it showed.** Unfinished TLS handshakes of 64 kB took a receiver of 488 MiB to 830 MiB. So did HTTP/2 frames of one byte, each followed by 8 kB
of a frame that means nothing.

**Cause.** Memory was checked only above TLS, so handshakes read unchecked. And each queued frame keeps its whole read buffer alive, while the library
read up to 128 buffers in one poll, before any request could take its frames.

**Fix.** The check is also made below TLS. An HTTP/2 connection yields after 32 kB in one poll.

**Cost.** Large uploads over HTTP/2 take more polls. That was not measured.

**Tests.** `cargo test -p etg --test program receiver::strangers::`: `handshakes_that_never_finish…` and `tiny_frames…`.

An independent check then took a receiver of 256 MB to 272 with 6,500 request heads that grow in step. A connection is broken off after a read, which has touched fresh pages, and freed pages were returned only
every 275 ms. Above the mark they are now returned whenever the process has grown by 1 MiB. That check then peaked at 229 MB. `cargo test -p etg --test program swell_in_step` sends such heads too, but only one round of them, which had stayed within the budget before.
