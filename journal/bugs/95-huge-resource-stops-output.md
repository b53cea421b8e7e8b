# 95. One record with many spans under a huge resource stops all output

**Status:** partly fixed
**Known issue:** With files or Kafka, one record of 3,000 failing traces under a resource of 4 MB delays later traces on the page by about 40 s. Behind one trace of 3,000 spans under such a resource, `etg cat --follow --service` showed other traces 10.4 to 11.6 s after they were written. Nothing is lost. Keep resources small. Receivers refuse such a request.

**How it showed.** An independent check of the fix of [15](15-record-skipped-for-its-expansion.md) wrote a record to a file that had 3,000 failing spans
under a resource of 4 MB. All output stopped for over 100 s, where 10 s are promised.

**Cause.** Since that fix, no record of a stream is skipped for how much it expands. Assemblers kept, sorted, hashed and stored each wanted span with a copy of its
resource and scope, which is 12 GB for this record, and later windows waited for that.

**Fix.** A resource or scope of over 4 KiB is kept once as it is pulled, and each span has only a reference to it (`assembler/large_contexts.rs`). A part holds it
once too, in a section of its own. Once for each page would not do, as two such resources whose spans alternate would fill a page with every two spans.

**Cost.** The store's version is 7. A part with such a resource has one more object. A held trace with a resource of over 16 KiB from a file or a topic is not saved, so a takeover
pulls it again. Readers still give each span with its resource, as the output's formats have it, so they take as long as that many bytes do.

**The page's index.** An independent check found that it kept the resource once for each trace: 6 GB for this record, after which the next trace was shown 97 s late. It now keeps each resource or scope of over 4 KiB
once (`query/src/index/contexts.rs`). The same case takes 11 MB, and the next trace is shown after 37 s, with a debug build on a busy machine. The index's version is 9, so an older index is rebuilt.

**What is left.** The page is still given the resource with each trace, and decodes it each time. Each of its attributes is also a search term of each trace. A fix needs a reader of the store that passes a resource on by reference, which was not tried.
The wait of `etg cat` was seen in four runs of `lab/checks/streams/run ETG huge-resource`, on a busy machine and with a reach of 6 s. It too is given the resource with each span, which is the likely cause, but that was not measured.

**Tests.** `cargo test -p etg --test program large_resource`. They count the bytes that an assembler writes, with either kind of reach, and demand every span. Two are on the page's index, and `nor_is_a_reader_given` is a known failure.
