# NX8. A search for digits lists healthy traces if an unrelated ID has them

**Status:** fixed

**Found by** an independent check of the exporters and the page.

**How it showed.** `traces?q=100042` without `class` gave sampled traces that matched only as text.

**Cause.** A part of an ID lifted the default class for the search in texts too.

**Fix.** Only the pass over the IDs ignores that class.

**Tests.** `digits_in_some_id_bring_no_other_healthy_trace_into_the_list`.
