# NX6. One large trace behind a quota stops the export to Kafka

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** A trace of 5 MB needed 50 s at 100 kB/s. After 240 s, it and all later traces were missing.

**Cause.** The session gave up after `--timeout` although records were being acknowledged. [Smaller transactions](nk3-backlog-behind-a-quota.md) do not help, as none is smaller than a trace.

**Fix.** The timeout counts from the last acknowledgement. Each also counts as progress, so the share is not handed over meanwhile.

**Cost.** None.

**Tests.** `export::kafka::a_trace_may_take_longer_than_the_timeout_while_its_records_are_acknowledged`.

**What remains.** A trace that needs longer than `transaction.timeout.ms` still needs that raised.
