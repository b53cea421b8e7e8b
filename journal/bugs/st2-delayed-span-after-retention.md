# ST2. A delayed span is dropped once a burst has pushed its trace out of the store

**Status:** fixed in version 14, for the senders' patience

**Found by** an independent check of volume, size and time.

**How it showed.** A trace was output and forwarded, and other failures filled `--retain-size`. A span of it that had been in a sender's queue for 70 s was acknowledged, and never reached the backend.

**Cause.** The records of released traces stopped counting at the low watermark. Retention's horizon thus decided a promise that has nothing to do with it. The same held for sampled traces and their own low watermark.

**Fix.** A second `Horizon` in the plans keeps the records of both classes for the patience and a lookback. Parts and plans are deleted as before. A sweep no longer lists the windows of which only records are left, until those expire.

**Options not taken.** The record of a trace of one span is about as large as the compressed trace, so a whole day of them could take a hundred times a store that fills in 13 minutes. Counting them towards `--retain-size` would let one burst push out all traces for an hour.

**Cost.** By their formats, about 100 bytes for each trace and 16 for each span, over both copies, and at least 4 KiB for each part. With the defaults that is for 65 to 73 minutes. A further error in that time makes a late record, where it made a second, partial trace.
A table whose checkpoint is lost has more pages to read.
On a small disk the records can make retention delete traces early. With 25,000 failing spans a second on a disk of 64 MB, they grew by 0.4 MB a second until both gave way, and no request was refused in three minutes.

**What remains.** Records expire by the logical clock, which stands still while a full disk refuses requests. So on a disk that stays short after traces have given way, the oldest are given up, with a warning (`leader/src/leftovers.rs`).
A delayed span of such a trace is lost, and so is one that comes later than the patience after its deleted trace.
No design with a bounded store can keep it. Once the last byte about a trace is gone, the store is the same as if that trace had never failed, and a healthy span of it must be dropped like any other. So this is now among the [limits](../limits.md#what-no-design-can-fix).

**Tests.** `horizons::a_delayed_span_is_output_although_retention_has_deleted_its_trace` failed before. The checker `no_span_lost_that_is_delivered_late` no longer excuses retention within the patience.
`the_records_of_deleted_traces_expire_with_the_senders_patience` and the store's `leftover_records` guard the bounds.
