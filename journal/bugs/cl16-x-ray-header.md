# CL16, FD13. `etg keep` refuses a real X-Ray header

**Status:** fixed

**Found by** an independent check of the exporters, and one of public bug reports.

**How it showed.** `Root=1-…;Parent=…;Sampled=1` was refused with "Parent=… is no trace ID".

**Cause.** A semicolon separates IDs, and also that header's fields.

**Fix.** In a line with a `Root=1-`, the header's name and its other fields are passed over.

**Tests.** `all_usual_spellings_give_the_same_id` in `etg`.
