# NQ1. A receiver with a slow link cuts traces short

**Status:** fixed, but for requests of one packet

**Found by** an independent check of the core.

**How it showed.** For a minute, one receiver's link carried less than its Collector sent. A tenth of the failing traces were partial and unmarked. Once the queue was older than the lookback, traces lost acknowledged spans.

**Cause.** A sender counted as waiting only from the end of an upload, so its growing lag was taken for its own.

**Fix.** A sender that has had over two requests in flight also counts as waiting while it uploads.

That left 4 to 7 partial traces over HTTP/1 at 100 kbit/s and less. Single connections starve there for 20 s, which no median shows. So [lost packets](nq3-link-drops-large-packets.md) now hold time back too.
With those alone, 4 of 869 traces were still partial at 70 kbit/s, all from the seconds before the first loss. Round trips grow before that, and hold time back by up to 8 s.
At 6 Mbit/s they grow too little, and 2 of 603 traces were partial in one of two runs. So a sender that uploads nearly all the time holds 2 s back at once.

**Cost.** A Collector on a slow link of its own [delays all traces too](nr3-a-senders-own-slow-link.md).

**What remains.** Requests of one packet take no time to upload. With a log in a folder they are answered at once too, so their queue is not awaited: 13 of 50 traces were partial and unmarked (NG9).

**Tests.** `cargo test -p etg-receive a_collector_behind_a_slow_link`, `cargo test -p etg-receive uplink`, and the case NQ1.
