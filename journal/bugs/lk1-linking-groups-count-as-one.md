# LK1. Consumer groups that only link to a message count as one

**Status:** open

**Found by** looking for a proof of each limit that leaves a trace partial without a mark. This one has none.

**How it shows.** Two groups consume each message. Their spans are in the message's trace, but are not its children, and link to it. If the second is over a reach late, the trace lacks it and has no mark.
A consumer that starts a trace of its own, as most linking ones do, leaves no trace partial.

**Cause.** The index says that a span is linked to, and not by whom. An outline says that its span has links, and not to what.

**Option.** An outline could keep its first link within the trace. That costs nine bytes for each examined span, and the search in giant traces would need a third clue. It was not built.

**Tests.** The simulator's `a_second_group_that_only_links_to_its_message_is_awaited_or_marked` is a known failure.
