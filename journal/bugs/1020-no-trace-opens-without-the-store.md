# 1020. No trace opened on the page while the store was down

**Status:** fixed

**How it showed.** Lists and counts went on, but every trace gave an error. The first index had had a copy of all spans.

**Cause.** The [index in segments](../index-in-segments.md) points into the parts. It also read its finished segments from a store in a folder, even from one on another file system.

**Fix.** The server keeps the newest pages that it has indexed in temporary files, compressed as they are: up to half its memory budget. Lookups, searches and downloads read those first.
Segments are copied from any store on another file system, and while the store is silent, a lookup by ID does without those that are not.

**What remains.** Older traces need the store, and so do those from before a restart, and those of parts that [another process](../dividing-the-indexing.md) has indexed. A full copy would take all of the store's room again.

**Tests.** `cargo test -p etg --test program query::store_faults::traces_open`
