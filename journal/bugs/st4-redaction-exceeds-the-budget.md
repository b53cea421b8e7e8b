# ST4. With `--redact`, one request takes a receiver over its budget

**Status:** fixed

**Found by** an independent check under stress.

**How it showed.** A request of 15.5 MiB in gzip took an idle receiver of 64MiB to 66.8 MiB, against 50.8 without `--redact`.

**Cause.** The body, its decompressed form and the redacted copy were held at once, and the budget has a share for only the first two.

**Fix.** The body is freed before the copy is made. What the request and its copy may take beyond the share for decompressing is charged to the pool of bodies meanwhile.
That cut the request's share of the peak from 44 to 32 MiB. A test build still took 67 MiB, as 32 of those were its own code. So a receiver now gives back the code that it needed only to start, as the other nodes do.

**Not chosen.** Redacting in place needs both forms of a span all the same, to see what was hidden, and one span can be the whole request.

**Cost.** At 64MiB, a compressed request of over 5 MiB is told to retry if other bodies leave the pool no room for its copy.

**Tests.** `the_redacted_copy_of_a_large_request_…` in `receive/src/validate.rs`, and the case ST4.
