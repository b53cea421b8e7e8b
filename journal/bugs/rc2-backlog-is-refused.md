# RC2, RC5. The shipped Collector loses its backlog, or never delivers it

**Status:** fixed, but for a link that cannot carry ten requests within the timeout

**Found by** an independent check of the receivers, with real Collectors.

**How it showed.** The only receiver was away for 15 s. The Collector's next batch got 413 and was dropped, with 41 of 200 failing traces (RC2). That took a resource of 20 kB, or spans of 9 kB.
After a minute's absence, ten full batches shared a link of 20 Mbit/s. None was uploaded within the timeout of 3 s, so nothing was accepted for over seven minutes (RC5).

**Cause.** `collector.yaml` counted its batches in spans, and only a backlog filled them to 8,192. And a receiver refused a request that expands to over 128 MiB, which any Collector's full batch does under a Java class path.

**Fix.** Batches are flushed at 1 MiB, and retries rest for up to 4 s rather than 1 s. A receiver splits a request that expands too much, up to 2 GiB and a context of 256 KiB, into records that do not.

| Option | Verdict |
|---|---|
| `max_size` of 512 KiB or 1 MiB | The Collector drops a span that is larger than `max_size` (`traces_batch.go` of its `exporterhelper`, 0.165). So `min_size` sizes the batches, and `max_size` is 15 MiB |
| A longer timeout | It is what makes the Collector leave a lost receiver within seconds |
| Splitting whatever the context | Each piece repeats its context. 200 spans under 8 MB would become 25 records of 8 MB |

The first form had 512 KiB. An independent check of the fix found that this carried only 4.8 MB/s to a bucket of 1 s, so that traces waited 110 s without any fault (FA5).
Both limits go by the bytes in flight, so no size suits every link. A longer rest lets fewer uploads share the link. These are single runs with spans of random text, on a busy machine:

| `min_size`, longest rest | gRPC, 20 Mbit/s | HTTP, 10 Mbit/s | gRPC, 10 Mbit/s |
|---|---|---|---|
| 512 KiB, 1 s | Drains | Not run | Not run |
| **1 MiB, 4 s** | Drains | Drains | 134 of 375 traces are left after 150 s |
| 1.25 MiB, 4 s | Drains | Drains | 333 are left |
| 2 MiB, 4 s | 337 are left | 123 are left | Not run |

**Cost.** With ten requests in flight, one Collector carries about 30 MB/s to a bucket of 0.3 s, and 10 MB/s to one of 1 s. It carried 24 MB/s to the first in one run. The former file had several times that for usual spans. The file says when to change the size.

**What remains (FA6).** A Collector passes a large request on as it came. With requests of 8,000 spans from an agent and a link of 20 Mbit/s, the backlog still never drains. Its traces are marked. A longer `timeout` cures that, and costs the quick failover.
A receiver could read a sender's uploads one after another once some were cut off, but HTTP/2's window of 4 MiB lets all of them flow whether or not they are read. That was not tried. `sender_configs::a_collector_delivers_an_agents_large_request_over_a_slow_link` shows it with one request, and is expected to fail.

**Tests.** `program sender_configs::a_collectors_backlog_fits_the_smallest_receiver`, `receiver::hostile::a_full_batch_under_a_long_command_line_is_accepted`, and `a_request_that_expands_too_much_becomes_records_that_do_not`.
