# 51. The densest requests take nodes of 64MiB past their budget

**Status:** fixed

**How it showed.** Six requests of 10 MB, 5 s apart, took the collector to 76 MB and the assembler to 83 MB. One of 16 MiB took the collector to 66.6 MiB. Such records in a file took an assembler to 81 MB,
and one that started after eight of them to 92 MB.

**Cause.** A record is indexed, listed in a plan and taken into the table as a whole, and such a record makes a plan of 7 MB. At its peak an assembler had four such plans as they are stored (26 MB), one being
decoded (14 MB), its table (11 MB) and the program itself (23 MB). A collector had the record (16 MB), its index and its errors twice each (23 MB), and what other calls held meanwhile (12 MB).

**Fix for receivers.** A receiver stores a request with over 8,192 failing spans as records of about 2,048 spans. Each has the same resources and scopes byte for byte, so a retry's spans are still recognised as copies. A first version also
split every batch of over 8 MiB and left its pieces uncompressed, which an independent check found to fill the log 25 times as fast.

**Fix for files and topics.** A record there has one position, and can be neither split nor refused. So it is handled alone, and with fewer copies:

- The planner asks for a block whose error spans exceed its memory for them only between two windows, and finishes its window before it plans the next (`planner/indexing.rs`).
- An assembler reads plans that exceed its cache one at a time, even before it knows their size, and frees the stored form at once. It caches them without their error spans, and its table's spans give way to them (`plan_log.rs`).
- A collector frees a record's own index while it copies that into the block's, and only measures a list of errors that it will not send. A filter has at most 1 MB of buckets.

In five runs on four such records with a debug build, the assembler peaked at 58 to 60 MB and the collector at 60 to 62 MB, of 67.1 MB. Before, it was 85 and 77 MB, and the records took as long.

**Fix for topics.** Their collector also held the batch, and a cache of fetched bytes. It peaked at 65 to 71 MB with batches of 0.8 MB, and at 79 to 82 MB with uncompressed ones.

- A batch of 4 MiB or more is freed as it is read, unless it is in zstd (`kafka/src/dwindling.rs`). Any batch and its decoder are freed after its last record, before that is indexed.
- The cache of fetched bytes gives way to a record that would only overwrite it, and an open giant record gives way before any fetch.

With uncompressed batches of 16 MB, a debug build then peaked at 57 and 59 MB in two runs.

**Fix for zstd and snappy.** With batches of 11 MB it still peaked at 73 and 71 MB. A zstd decoder that has given way starts its batch again, so the batch cannot be freed as it is read. And snappy's library wants all its input and
output at once. That was worse than it had seemed: a batch of 5 MB with 90 MB of lines took a collector of 64MiB to 130 MB.

- A zstd batch of over a sixteenth of the budget is moved to a temporary file, and read from there (`kafka/src/unzstd/compressed.rs`).
- Snappy is decompressed a piece at a time. A piece with over 2 MiB of output goes to a decoder of our own, which first checks it, and then keeps only as much output as its copies reach back (`kafka/src/unsnappy.rs`).

The same records then peaked at 60 MB in zstd and 58 MB in snappy, in one run each. A batch is still fetched whole, so one of tens of megabytes on the wire needs a larger budget, as [kafka.md](../../crates/kafka/README.md) says.

**Cost.** A request that is split has no index in the log, so a collector decompresses it. If it is refused while its pieces are being written, some may be stored, and its retry's copies count once.

While such a record in a file or a topic waits for its turn or is being listed, windows are assembled one at a time. For as long as its plan is needed, other plans that are not cached are read one at a time, and the table keeps its spans in temporary files.
A filter of over 131,072 traces has several in a bucket. A record that exceeds the memory for open ones by over 4 MiB is fetched again if other blocks are indexed between its pulls. A large zstd batch needs its size in `TMPDIR`, and without that room traces wait.
Snappy's output is copied once more, and a large piece is parsed twice. The effect of these on speed was not measured.

**Tests.** `cargo test -p etg --test program the_densest`, and `cargo test -p etg-receive --lib -- split validate`. For zstd and snappy, `cargo test -p etg-kafka --lib -- unzstd unsnappy` and `cargo test -p etg --test program a_snappy_batch`.
