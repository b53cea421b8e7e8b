# CL3. `etg metrics` passes a span's escape sequences to the terminal

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** A span's name set the terminal's title and wrote its clipboard. In a pipe the sequences were removed, so several series had the same labels.

**Cause.** The command used the function for styled text, which trusted its caller to have escaped the rest. So do about 90 other calls, some with the names of files.

**Fix.** The command prints raw bytes, which are escaped only for a terminal. And the function for styled text now lets no sequence pass but a style, so a caller's mistake can at most change a colour.

**Tests.** `terminal::nor_is_one_in_the_span_metrics_and_a_pipe_gets_their_labels_as_they_are`, and `styled_text_keeps_no_other_sequence` in `etg`.
