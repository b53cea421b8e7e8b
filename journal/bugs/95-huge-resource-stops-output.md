# 95. One record with many spans under a huge resource stops all output

**Status:** partly fixed
**Known issue:** With files or Kafka, one record of 3,000 failing traces under a resource of 4 MB delays later traces on the page by about 100 s, and takes 6 GB of its index. Nothing is lost. Keep resources small, and set `--index-size` if the index shares a disk with the store. Receivers refuse such a request.

**How it showed.** An independent check of the fix of [15](15-record-skipped-for-its-expansion.md) wrote a record to a file that had 3,000 failing spans
under a resource of 4 MB. All output stopped for over 100 s, where 10 s are promised.

**Cause.** Since that fix, no record of a stream is skipped for how much it expands. Assemblers kept, sorted, hashed and stored each wanted span with a copy of its
resource and scope, which is 12 GB for this record, and later windows waited for that.

**Fix.** A resource or scope of over 4 KiB is kept once as it is pulled, and each span has only a reference to it (`assembler/large_contexts.rs`). A part holds it
once too, in a section of its own. Once for each page would not do, as two such resources whose spans alternate would fill a page with every two spans.

**Cost.** The store's version is 7. A part with such a resource has one more object. A held trace with a resource of over 16 KiB from a file or a topic is not saved, so a takeover
pulls it again. Readers still give each span with its resource, as the output's formats have it, so they take as long as that many bytes do.

An independent check found that the page's index keeps the resource once for each trace. No fix for that was tried.

**Tests.** `cargo test -p etg --test program large_resource`. They count the bytes that an assembler writes, with either kind of reach, and demand every span. The one on the page's index is a known failure.
