# 820. A line that version 5 had output came again as a late record

**Status:** fixed

**How it showed.** A store of lines with a reach in time was killed under traffic, migrated and resumed. `etg verify` found seven spans of one trace twice.

**Cause.** The migration took version 5 to have output only what it had owned. But it released a trace with all its listed spans.

**Fix.** The manifest names the traces of the last windows, with how far each window had indexed.

**Test.** `migrate::a_line_that_was_output_before_it_was_owned_is_not_repeated`

## Marks and checkpoints that were not carried over

**Status:** fixed. Both were known limits of the migration.

**How it showed.** A trace that failed after the migration lacked the spans that a short log of version 5 had dropped, and had no mark. Exporters sent every trace again.

**Cause.** The migration read neither the old tables' postings, which say what traces had spans in the dropped blocks, nor `exports/`.

**Fix.** The manifest has the fingerprints of those traces, and they are marked `lookback_shortened` if their lookback reaches back to the migration. A held trace whose saved row has those spans is not. The checkpoints of OTLP exporters are translated to the new windows.

**Cost.** Up to about 500 KB in the manifest. Beyond 32,768 such traces, or without the old tables, all traces of the first lookback are marked.

**What remains.** A Kafka exporter keeps its checkpoint in a topic, which the migration does not touch.

**Tests.** `migrate::held_traces_outlive_a_short_log_and_those_that_it_has_cut_are_marked` and `migrate::an_exporter_sends_only_what_the_old_one_had_not`
