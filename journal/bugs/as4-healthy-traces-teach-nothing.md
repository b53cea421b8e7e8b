# AS4. Healthy traces teach neither consumer groups nor usual peers

**Status:** fixed

**Found by** an independent check of the assembly.

**How it showed.** After thirty healthy traces with two groups, or with a peer that always sends its span, a failing trace left without the span that came 12 s later.

**Cause.** The sample's answers were capped at one and tallied only once for each trace, and only failing traces could make a peer usual.

**Fix.** The sample reports every further group. It decides whether a peer is usual until ten traces with that peer have failed. Traces that a policy has given a row are not in the sample, so they report their groups too, and their calls count if the sample would have drawn them.

**Options not taken.** Letting the sample overrule the failing traces would hold for good those whose failure is that a gateway answered in the place of the peer.

**Cost.** A group that has consumed one healthy message is awaited for a day, as one in a failing trace always was. The sample tallies a lack only after the hold, so a peer that seldom sends spans can seem usual in its first minute.

**Tests.** The simulator's `learning::healthy_traces_teach_that_a_queue_has_two_groups` and `healthy_traces_teach_that_a_peer_usually_sends_its_span`.
The simulator's checker had the same mistake: it let only output traces teach that a span is expected. It now counts the others too. It had objected to the mark of a trace in seed 8000000126, whose usual callee never sends its span.
