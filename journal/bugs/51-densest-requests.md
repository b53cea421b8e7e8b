# 51. The densest requests take nodes of 64MiB past their budget

**Status:** partly fixed
**Known issue:** With files or Kafka, records of some 300,000 tiny failing traces each take an assembler of 64MiB to about 80 MB, and a collector just past that budget. Give both 128MiB or more if producers are not trusted. Requests to receivers are not affected.

**How it showed.** Six requests of 10 MB, 5 s apart, took the collector to 76 MB and the assembler to 83 MB. One of 16 MiB took the collector to 66.6 MiB.

**Cause.** A record is indexed, listed in a plan and taken into the table as a whole, and such a record makes a plan of 7 MB. At its peak an assembler had four such plans as they are stored (26 MB), one being
decoded (14 MB), its table (11 MB) and the program itself (23 MB).

**Fix.** A receiver stores a request with over 8,192 failing spans as records of about 2,048 spans. Each has the same resources and scopes byte for byte, so a retry's spans are still recognised as copies. A first version also
split every batch of over 8 MiB and left its pieces uncompressed, which an independent check found to fill the log 25 times as fast.

A record in a file or a topic has one position, and can be neither split nor refused. Such plans are read two at a time, which is not enough. What is left to try is to keep only one of them in flight, and to let go of its stored form.

**Cost.** A request that is split has no index in the log, so a collector decompresses it. If it is refused while its pieces are being written, some may be stored, and its retry's copies count once.

**Tests.** `cargo test -p etg --test program a_backlog_of_the_densest`, and `cargo test -p etg-receive --lib -- split validate`. `a_file_of_the_densest` in the first program is a known failure.
