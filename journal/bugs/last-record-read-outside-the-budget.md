# The search for a file's last record breaks a collector's budget

**Status:** fixed

**Found by** CI.

**How it showed.** A collector with a budget of 64 MiB had 74 MB while it followed a file of records of 16 MB.

**Cause.** If the last record of an idle file did not lie within its last megabyte, the search for its anchor read 33 MiB in one piece. That took no lock on giants, so it could meet a record that was being indexed or pulled.

**Fix.** That search reads steps of 32 KiB, and then the record's first 2 MiB.

**Cost.** A last record has no anchor if its first span lies deeper than 2 MiB, just as a first record has none. Nor does a protobuf record of over 16 MiB.

**Tests.** `a_file_of_the_densest_records_fits_the_smallest_budget`, `steps_find_the_same_record_as_one_read` and `steps_find_the_same_line_as_one_read`.
