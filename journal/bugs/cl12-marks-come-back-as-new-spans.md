# CL12. Marks come back as new spans

**Status:** open
**Known issue:** If two stores export to each other, a marked trace gets its spans twice.

**Found by** an independent check of the exporters.

**How it showed.** Two regions were set up as documented. A trace of three spans lacked its caller's span, and the first store and its backend then had five.

**Cause.** The exporter adds `etg.possibly_incomplete` to the resource, and copies of a span are told by a hash of their bytes and their resource's.

**Options.** None was built.

| Option | Why not yet |
|---|---|
| Receivers drop the attribute | A store that is fed by another would pass partial traces on without their mark |
| The hash leaves the attribute out | The digests of stored blocks cover that hash, so blocks with such spans could no longer be read |
| Receivers drop it, and the index gets an entry that marks the trace, as for a shortened span | This is the fix. It needs a new kind of entry and a new mark, and must cover Kafka and files too |

**Tests.** `export::regions::a_marked_trace_that_goes_to_another_region_and_back_has_each_span_once`, which is expected to fail.
