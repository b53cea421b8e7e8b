# NY4. A usual peer is not awaited after its own 401, 403 or 429

**Status:** fixed

**Found by** an independent check of backlogs, held traces and small budgets.

**How it showed.** Healthy traces showed for 80 s that a peer always sends its span. It then answered with one of those statuses, and its span came 14 s late. 3 of 3 traces left without it, and had no mark.

**Cause.** The fix of [NA7](na7-gateway-answers-for-a-usual-peer.md) guessed that a gateway had answered.

**Fix.** That fix is undone. No input tells the two cases apart in time, and whole traces come before prompt ones.

**Options not taken.** Releasing at once with a mark would still lose a span that waiting brings.

**Cost.** NA7 is back: if a gateway does answer, an incident's first ten or so traces wait for the hold and are marked.

**Tests.** The planner's `healthy_traces_alone_make_a_peer_usual`, with the hold's `a_usual_peer_is_awaited_also_if_the_request_was_turned_away`.
