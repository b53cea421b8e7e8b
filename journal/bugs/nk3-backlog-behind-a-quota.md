# NK3. Behind a producer quota, the Kafka exporter commits nothing of a backlog

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** At 100 kB/s, none of 8 MB had arrived after 277 s, and the topic had 22 MB of aborted records.

**Cause.** A transaction took all that could be queued in 300 ms. It timed out, and the next was as large.

**Fix.** After a slow failure, transactions are an eighth as large, down to 64 KiB. Each full one that is committed within 2 s doubles that. Waiting for as long as acknowledgements come would not do, as the broker aborts a transaction after a minute.

**Cost.** The first transaction still times out. The session after such a failure keeps its smaller batches.

**Tests.** `etg-export`: `a_backlog_passes_a_quota_and_transactions_grow_again_without_it`, and the case NK3.

**What remains.** A single trace that takes longer than `--timeout` needs a longer one.
