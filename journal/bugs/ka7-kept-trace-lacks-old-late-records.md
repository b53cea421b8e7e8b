# KA7 and CL17. `etg keep` resends only what the lookback has

**Status:** fixed in version 16

**Found by** independent checks of the exporters and of the known bugs' leads.

**How it showed.** `--export-limit` had left out 5,000 late spans of a trace. After the lookback, `etg keep` succeeded, and the backend got neither those spans nor a mark (KA7).
A sampled job that the limit had left out was kept once its first span had left the lookback, and then failed. The backend never got that span (CL17).

**Cause.** A resent trace was pulled from the streams again. Yet the request made all of it count as exported.

**Fix.** A resent row [takes](../taking-spans-in-batches.md) what has left the lookback from the parts that have output it. An error trace now gets a record for each late record that exporters leave out, so that those parts can be found.

**Cost.** About 40 bytes and 8 for each span, for each late record that is left out. The resent spans are stored once more, and count towards `--retain-size`.

**What remains.** Spans that retention has deleted cannot be resent, nor can the late records of an error trace that version 15 has left out. The rest of the trace is then marked. If no span is left to send, no mark reaches the backend either.

**Tests.** The scripts `keeping::late_records_that_have_left_the_lookback_are_resent_from_the_store` and `keeping::a_kept_trace_that_fails_has_had_all_its_spans_exported`.
