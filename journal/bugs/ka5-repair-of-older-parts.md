# KA5 and KB13. After an upgrade, `etg repair` refused an older part, or changed it

**Status:** mostly fixed

**Found by** a reading of the code, and then shown on the real programs.

**How it showed.** Version 14 stored traces with a call that got a 503. One part lost 20 bytes. The new repair refused it and advised giving it up. With `--trust-streams` and no hash left, it took the mark off a trace.

**Cause.** A repair decided again by today's rules.

**Fix.** See [Repairing what other rules have made](../repair-under-other-rules.md). Without a hash, a part of an older version that has a table is refused.

**What remains.** A part is still refused if today's policies do not keep one of its sampled traces, as after a change in how rate limits are spent. `repair::a_part_whose_sampled_traces_todays_policies_would_not_keep_is_rebuilt` is expected to fail for that. So is one refused whose records are lost, that had early pieces, or whose numbers of marks leave a choice.

**Test.** `repair::parts_that_other_rules_have_made_are_rebuilt_with_the_same_traces_and_marks` and `trust_in_the_streams_does_not_let_todays_rules_make_a_part_of_an_older_version`.
