# NA3. A trace that a rate limit has left out gets a second chance

**Status:** fixed

**Found by** an independent check of the fixes to the assembly and the policies.

**How it showed.** After a burst, each of 20,000 traces got a later span. By `th` they counted as 36,477.

**Cause.** The fix of [PO8](po8-later-span-completes-an-and.md) judged every dropped trace again when it grew, if the file had any `and` of two questions.

**Fix.** The record of a drop says whether the trace is undecided: it has the trigger of such a policy, and would fail that even without its limits. Only then is any further span a trigger. A trace that was shed or vetoed is not undecided.

**Options not taken.** Making a limit's refusal final for all policies would lose the traces that another policy keeps later.

A trace that was judged again for another reason still met the limit again: see [NA9](na9-second-verdict-counts-twice.md).

**Tests.** The script `sampled::a_further_span_gives_no_second_chance_with_a_rate_limit`.
