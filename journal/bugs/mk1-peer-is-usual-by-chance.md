# MK1. A peer becomes usual by chance, and stays so for a day

**Status:** partly fixed in version 16

**Found by** an independent check of waits and marks without a fault.

**How it showed.** Of 40 peers that sent their span for 60% of the calls, 20 came to count as usual. 18% of the last traces were marked.

**Cause.** Three quarters of a window of 32 traces were tested at every tally, and one pass counted for a day.

**Fix.** The first verdict is given as before, but is provisional unless the share is three standard deviations above two thirds, or no trace has lacked the span yet. A provisional one holds only while two thirds of the last minutes' traces have the span.

**What failed.** The first fix let the failing traces confirm the verdict after one wait. But while a span is awaited, the traces without it are counted a hold later, so 14 of the 40 peers were still confirmed. It now takes four waits.

**Still open.** The check still finds one peer of 40 that counts as usual. Its first ten traces all had the span, and nothing tells that from a reliable peer that begins to lose spans. One in 170 peers of 60% begins so.

**Cost.** If a pod loses its spans while its peer's verdict is provisional, those traces soon say "No span from …" without a mark. A new leader takes every verdict for sure.

**Tests.** The planner's `peers_do_not_stay_usual_by_chance` and `a_peer_that_has_surely_sent_most_spans_stays_usual_through_any_loss`. `nor_does_one_whose_first_ten_traces_have_all_had_its_span` is expected to fail.
