# 820. A line that version 5 had output came again as a late record

**Status:** fixed

**How it showed.** A store of lines with a reach in time was killed under traffic, migrated and resumed. `etg verify` found seven spans of one trace twice.

**Cause.** The migration took version 5 to have output only what it had owned. But it released a trace with all its listed spans.

**Fix.** The manifest names the traces of the last windows, with how far each window had indexed.

**Test.** `migrate::a_line_that_was_output_before_it_was_owned_is_not_repeated`
