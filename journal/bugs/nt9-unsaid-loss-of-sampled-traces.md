# NT9. `etg accept-gap` gave up sampled traces without saying so

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** It said "loses 2 traces", and 4 sampled traces on an intact page went too. For a damaged page of sampled traces it said "loses " and no more.

**Cause.** The message counted no sampled traces, and a placeholder dropped them whenever the error traces were lost.

**Fix.** The message counts them. The placeholder keeps them if their pages, the shared contexts and the part's header are intact. Without the header, nothing tells the order and the sections of the pages.

**Cost.** None.

**Test.** `storage::sampled_traces_are_given_up_only_if_they_are_lost_and_then_are_named`
