# 51. The densest requests take nodes of 64MiB past their budget

**Status:** open
**Known issue:** Several requests in a row of some 300,000 tiny failing traces each take a collector or an assembler of 64MiB to as much as 83 MB. They have also taken the assembler of a bare `etg up` to 97 MB of its 96. Give nodes more than that, such as the 512 MB that they have with `--store`, if senders are not trusted.

**How it showed.** Six requests of 10 MB, 5 s apart, took the collector to 76 MB and the assembler to 83 MB. One of 16 MiB took the collector to 66.6 MiB.

**Cause.** A heap profile at the peak shows no single excess. The assembler had three such plans decoded (22 MB), one being compressed (8 MB) and one being decompressed (7 MB). The collector had the record (18 MB), its index twice over (29 MB) and a reply with its errors (7 MB). A collector keeps 20 MiB for a record and its index,
where the receiver lets 32 MiB pass.

**Fix.** Such plans are now read two at a time, and not eight, which is not enough. Refusing such requests was rejected, as they are accepted today and would be lost. What is left is to keep only one such plan in flight, and to index a record straight into its block.

**Cost.** None yet.

**Tests.** `cargo test -p etg --test program a_backlog_of_the_densest` is a known failure.
