# RC2, RC5. The shipped Collector loses its backlog, or never delivers it

**Status:** fixed

**Found by** an independent check of the receivers, with real Collectors.

**How it showed.** The only receiver was away for 15 s. The Collector's next batch got 413 and was dropped, with 41 of 200 failing traces (RC2). That took a resource of 20 kB, or spans of 9 kB.
After a minute's absence, ten full batches shared a link of 20 Mbit/s. None was uploaded within the timeout of 3 s, so nothing was accepted for over seven minutes (RC5).

**Cause.** `collector.yaml` counted its batches in spans, and only a backlog filled them to 8,192. And a receiver refused a request that expands to over 128 MiB, which any Collector's full batch does under a Java class path.

**Fix.** Batches are flushed at 512 KiB. A receiver splits a request that expands too much, up to 2 GiB and a context of 256 KiB, into records that do not.

| Option | Verdict |
|---|---|
| `max_size` of 512 KiB or 1 MiB | The Collector drops a span that is larger than `max_size` (`traces_batch.go` of its `exporterhelper`, 0.165). So `min_size` sizes the batches, and `max_size` is 15 MiB |
| `min_size` of 1 MiB | Ten of those with random text take 17 Mbit/s to meet the timeout |
| A longer timeout | It is what makes the Collector leave a lost receiver within seconds |
| Splitting whatever the context | Each piece repeats its context. 200 spans under 8 MB would become 25 records of 8 MB |

**Cost.** With ten requests in flight and 0.3 s for each, one Collector carries about 17 MB/s to a bucket, by calculation. It was ten times that for usual spans. The file says when to raise the size.
A Collector that is itself sent requests of several MB passes them on as they are, and needs a link that can carry ten within the timeout.

**Tests.** `program sender_configs::a_collectors_backlog_fits_the_smallest_receiver`, `receiver::hostile::a_full_batch_under_a_long_command_line_is_accepted`, and `a_request_that_expands_too_much_becomes_records_that_do_not`.
