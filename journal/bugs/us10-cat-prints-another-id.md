# US10. `etg cat --id 0a` prints the trace `a`

**Status:** fixed

**Found by** an independent check of the commands.

**How it showed.** With lines, `0a` was a healthy trace and `a` a failed one.

**Cause.** The filter compared IDs as numbers, whatever the input.

**Fix.** It takes the same spellings as `etg show`.

**Tests.** `program`: `cat_text::an_id_of_lines_is_text_unless_it_is_padded_as_for_otlp`.
