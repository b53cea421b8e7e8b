# CO9. Lines that `--export-limit` has thinned get no `th`

**Status:** fixed

**Found by** an independent check of the connectors.

**How it showed.** A frequent failure in files of lines was thinned, and no exported span had a `tracestate`. So a backend counted only what it got.

**Cause.** The threshold was written into the stored span, and a line has no field for it.

**Fix.** A line gets the `tracestate` when it is converted to OTLP. That costs one small allocation for each thinned trace.

**Test.** `program`'s `export::sampled::the_limit_needs_no_policies_and_holds_for_lines_too`.

**What remains.** `etg export kafka --format lines` sends the lines byte for byte, so without a threshold.
