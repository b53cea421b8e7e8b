# SQ3. When the bucket turns slow, requests of a busy receiver time out

**Status:** fixed for the bucket's turning slow, and open for a slow bucket that also answers 503

**Found by** `etg-lab bench target-slow-bucket` at 2M spans/s.

**How it showed.** 48 requests timed out, and 29% of the traces were marked although they were whole.

**Cause.** A receiver learnt of the slowness only from its first check, after 2 s. Until then it uploaded up to six batches. Each of those needed a segment of its own, so the last request waited for six round trips and a check.

**Fix.** Once no write has been answered in good time, not even a report, the receiver uploads no small batch. Its writer joins all that wait into one segment. In simulated time, the longest answer fell from 6.6 to 3.5 s.

**What is left.** In one run at 2M, no request timed out when the bucket turned slow. But 11 did in a spell of 503s, where answers took up to 6.2 s, and 30% of the traces were marked again. Only the benchmark shows that.

**Cost.** The bodies of those batches are sent twice.

**Test.** `cargo test -p etg-log no_request_of_a_busy_receiver_times_out`.
