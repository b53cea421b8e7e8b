# NM1. A sampled trace that fails and is held is listed twice

**Status:** fixed

**Found by** an independent check of the page and the operator's tools.

**How it showed.** Until its hold ended, the page had it both as still arriving and as sampled and complete.

**Cause.** `query/src/index/build/chunk.rs` lets only an output trace supersede a sampled one, and no snapshot.

**Fix.** A snapshot takes the sampled row off the lists too. It does not say whether its trace was sampled, so each is looked up, but only in the newest segments.
While the sampled traces are behind, a search also looks each of them up among the error traces that their family has not seen.

**Tests.** `a_sampled_trace_that_fails_and_is_held_is_listed_and_counted_once`, and the case NM1.

**Wrong guess.** The sampled row was first hidden on every page. A list that had passed the error trace's place then had neither, as `a_sampled_trace_that_fails_between_two_pages_is_not_missed` showed.

**What remains.** A later page can still repeat such a trace. While the sampled traces are behind, which the page says, their plot still has such a trace.
