# NW1. A large JSON request in Kafka is lost if its spans begin lines

**Status:** open

**Found by** an independent check of files and Kafka.

**How it showed.** With each span on an unindented line, a request of 100 spans was read, and one of 1,000 was lost. The status warned.

**Cause.** If the first 64 KiB end within a document, `kafka/src/json_layout.rs` takes any brace at a line's start for a new one.

**Fix.** None has been tried.

**Tests.** The case NW1, which is an expected failure.
