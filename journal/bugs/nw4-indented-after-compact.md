# NW4. Indented requests after a compact one in a Kafka record are lost

**Status:** open

**Found by** an independent check of files and Kafka.

**How it showed.** Of one compact and two indented requests in a record, only the first was read. The status warned.

**Cause.** `kafka/src/json_layout.rs` judges a whole record by its first document.

**Fix.** None has been tried.

**Tests.** The case NW4, which is an expected failure.
