# 95. One record with many spans under a huge resource stops all output

**Status:** partly fixed
**Known issue:** With files or Kafka, one record of 3,000 failing traces whose service has a name of 4 MB delays later traces on the page and in `etg cat` by a minute or more. The same goes for a scope's name, a host's name, or an error message in a resource. Other large attributes delay only the exporters and the formats `otlp-json` and `items`, which must write a resource with each trace. Nothing is lost. Receivers refuse such a request.

**How it showed.** An independent check of the fix of [15](15-record-skipped-for-its-expansion.md) wrote a record to a file that had 3,000 failing spans
under a resource of 4 MB. All output stopped for over 100 s, where 10 s are promised.

**Cause.** Since that fix, no record of a stream is skipped for how much it expands. Assemblers kept, sorted, hashed and stored each wanted span with a copy of its
resource and scope, which is 12 GB for this record, and later windows waited for that.

**Fix.** A resource or scope of over 4 KiB is kept once as it is pulled, and each span has only a reference to it (`assembler/large_contexts.rs`). A part holds it
once too, in a section of its own. Once for each page would not do, as two such resources whose spans alternate would fill a page with every two spans.

**Cost.** The store's version is 7. A part with such a resource has one more object. A held trace with a resource of over 16 KiB from a file or a topic is not saved, so a takeover
pulls it again. Exporters and the formats `otlp-json` and `items` write a resource with each trace or span, so they take as long as that many bytes do.

**The page's index.** An independent check found that it kept the resource once for each trace: 6 GB for this record, after which the next trace was shown 97 s late. It now keeps each resource or scope of over 4 KiB
once (`query/src/index/contexts.rs`). The same case takes 11 MB, and the next trace is shown after 37 s, with a debug build on a busy machine. The index's version is 9, so an older index is rebuilt.

**Readers.** The page and `etg cat` were still given the resource with each span, and decoded it each time. Now the store's reader can give a shared context by reference (`store/src/abridged.rs`).
An item then has only the few attributes that its reader looks at, and is restored byte for byte if it is wanted whole. The page weighs, hashes, decodes and compresses each such context once (`query/src/index/shared.rs`).
If it has over 256 attributes, those are indexed once too, as a set that its traces refer to. A reader keeps up to 16 MiB of such contexts, and the index's version is 10.

| Seconds to get past 3,000 spans under 4 MB, on a busy machine | The page | `etg cat --service` | `etg cat` | `etg show` |
|---|---|---|---|---|
| In 3,000 traces, before | over 60 | over 40 | 38 | 13 |
| In one trace, before | 23 | 7 | 36 | 14 |
| Either, now | 0.2 | 0.2 | 0.1 | 0.1 |

**What is left.** An attribute that a reader shows or matches for each span stays in the abridged item, however long it is. With a service's name of 4 MB, the page and `etg cat` are as slow as before.
To cut it short would change what searches find, unless every comparison went by a hash of the whole. That was not built.

**Tests.** `cargo test -p etg --test program large_resource`. They count the bytes that an assembler and each reader handle, and demand every span and every attribute. `nor_is_a_reader_given_a_long_name` is a known failure.
