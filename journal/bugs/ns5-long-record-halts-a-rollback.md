# NS5. A long Kafka record halted the earlier release after a rollback

**Status:** fixed

**Found by** an independent check of the fix of [901](901-long-record-loses-its-spans.md), which had caused it. No release had it.

**How it showed.** A record of 20 MB was read into a store of version 13. After a rollback, an error that needed it halted the cluster, which took the topic for rewritten.

**Cause.** The record was read in pieces whatever the store's version. The earlier release skips it, and so gets another digest.

**Fix.** The leader tells the collectors whether to divide such records, and does so from version 14 on.

**Cost.** Until `etg upgrade`, an older store skips them and marks the traces near them, as it always has.

**Tests.** `program`'s `kafka::reading::a_store_of_version_13_still_skips_a_record_of_over_16_mib`, and the check NS5.
