# 95. One record with many spans under a huge resource stops all output

**Status:** fixed

**How it showed.** An independent check of the fix of [15](15-record-skipped-for-its-expansion.md) wrote a record to a file that had 3,000 failing spans
under a resource of 4 MB. All output stopped for over 100 s, where 10 s are promised.

**Cause.** Since that fix, no record of a stream is skipped for how much it expands. Assemblers kept, sorted, hashed and stored each wanted span with a copy of its
resource and scope, which is 12 GB for this record, and later windows waited for that.

**Fix.** A resource or scope of over 4 KiB is kept once as it is pulled, and each span has only a reference to it (`assembler/large_contexts.rs`). A part holds it
once too, in a section of its own. Once for each page would not do, as two such resources whose spans alternate would fill a page with every two spans.

**Cost.** The store's version is 7. A part with such a resource has one more object. A held trace with a resource of over 16 KiB from a file or a topic is not saved, so a takeover
pulls it again. The export to Kafka and the formats `otlp-json` and `items` write a resource with each trace or span, so they take as long as that many bytes do.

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

**Long names.** An attribute that a reader shows or matches for each span stayed in the abridged item, however long it was. So a service's name of 4 MB was as slow as before.
Now a string of over 4,160 bytes is abbreviated there to its first 4 KiB and a hash of the whole (`otlp/src/abbreviate.rs`). Searches still go by the whole text:

- The index gives a text and its abbreviation the same term.
- `etg cat` abbreviates only what is longer than every text that it looks for. `--format lines` prints names whole, so they are put back into the traces that it prints.
- An abbreviation keeps the word "cancel", on which the choice of a trace's origin depends.

The case was 3,000 traces under a service's name of 4 MB, and 3,000 under a host's name, a scope's name and an error message of 2 MB each, in OTLP JSON. On a busy machine, the page, `etg cat` and
`etg cat --service` now get past it in 0.5 s. Before, each was stopped after 10 s or more. The cost is that the index's version is 11, so an older index is rebuilt, and that the page reads each text of over 4 KiB once more.

**Names that OpenTelemetry does not allow.** At first only one string in UTF-8 was abbreviated, and every attribute with a wanted key was kept. A list or a map takes many times its size once decoded, so
its text is now made straight from the bytes (`otlp/src/value_text.rs`), and is abbreviated like a string. A key that is repeated keeps its first two values, its last, and those that the reader looks for.

**Tests.** `cargo test -p etg --test program large_resource`. They count the bytes that an assembler and each reader handle, and demand every span and every attribute. Names that differ only at their ends must be told apart.
So must long lists, and one value among hundreds of a key must be found.

**Exporters.** The export to OTLP repeated the resource for each trace, which is 6 GB for 3,000 traces under 2 MB. A request now has each context of over 4 KiB once for each page that its traces come from,
and a batch is sized accordingly (`export/src/large_contexts.rs`). Joining only neighbours would not do, as a trace's other services lie between them. The cost is that such spans come at the end of their request, and not in order of start time.
The test is `large_resources::an_export_to_otlp_does_not_send_a_large_resource_with_each_trace`, and the case 95.

**What remains.** A record in Kafka is promised to be one trace, as a valid and unaltered request. So it must have its resource, and no fix is possible there.
A resource beyond `--request-size` fits no request, and is still sent with each span. So is that of a trace which is set aside.
