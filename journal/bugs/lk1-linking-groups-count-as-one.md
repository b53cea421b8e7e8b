# LK1. Consumer groups that only link to a message count as one

**Status:** fixed

**Found by** looking for a proof of each limit that leaves a trace partial without a mark. This one has none.

**How it shows.** Two groups consume each message. Their spans are in the message's trace, but are not its children, and link to it. If the second is over a reach late, the trace lacks it and has no mark.
A consumer that starts a trace of its own, as most linking ones do, leaves no trace partial.

**Cause.** The index says that a span is linked to, and not by whom. An outline says that its span has links, and not to what.

**Fix.** The index stays as it is. A consumer that can leave a trace partial is a span of that trace, so its links are at hand when the trace is examined. Beside the outlines, a trace now keeps each pair of a linked span and a group (`hold/src/outlines.rs`).
Those count like children, also in a giant trace, in the sample and in a late record. Only a consumer with links is searched for them, so other spans cost nothing.

**Rejected on paper:** keeping one link in each outline. A consumer of a batch would count for its first message alone. That would teach two groups, and the other messages would wait for the second in vain.

**What remains.** Links from other traces still count as one group, and as none beside a consumer that links within the trace. So if one group of each kind reads a queue, the outer one can end the wait for the inner one.
To await the inner ones apart would hold whole traces wherever a batch's consumer joins the trace of only its first message, which is far more common. Until the inner span comes, the two cases have the same spans and links.

**Tests.** The simulator's `a_second_group_that_only_links_to_its_message_is_awaited_or_marked`, and `groups_that_link_within_the_trace_…` in `etg-hold`.
