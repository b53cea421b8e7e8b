# 51. The densest requests take nodes of 64MiB past their budget

**Status:** open
**Known issue:** Several requests in a row of some 300,000 tiny failing traces each take a collector or an assembler of 64MiB to as much as 83 MB. Give nodes at least 96 MB if senders are not trusted.

**How it showed.** Six requests of 10 MB, 5 s apart, took the collector to 76 MB and the assembler to 83 MB. One of 16 MiB took the collector to 66.6 MiB.

**Cause.** Not pinned down. Such a plan has 6 MB of errors, and eight plans are read at once whatever their size. A collector keeps 20 MiB for a record and its index,
where the receiver lets 32 MiB pass.

**Fix.** Not tried. Bound the reading of plans by bytes, and count a record's own size in the receiver's check.

**Cost.** None yet.

**Tests.** `cargo test -p etg --test program a_backlog_of_the_densest` is a known failure.
