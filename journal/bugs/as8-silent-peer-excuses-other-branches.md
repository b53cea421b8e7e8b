# AS8. A silent peer excuses the missing parents of other branches

**Status:** fixed in version 14

**Found by** an independent check of the assembly.

**How it showed.** A trace called `bank`, which is silent, and `cart`, whose spans were late. The span of `stock`, which `cart` had called, was taken to be behind the bank. Nothing was awaited.

**Cause.** A server span without its parent was excused if it began during any call to a silent or excused peer.

**Fix.** It is excused only if it began during no other call that lacks its server span. If such a call's peer has an unconfirmed excuse, the trace is marked. Likewise, a span that began only during calls to other peers answers no abandoned call to a proxy.
The calls are now searched by their times, which also removes the cap of 256 of them, beyond which a whole trace was held and marked.

**Options not taken.** Awaiting the parent whenever the endpoint usually has one would hold every proxied request of an endpoint that is also called directly.

**Cost.** Beside a silent proxy, a call to a second peer without spans holds its traces until that peer is excused too.

**Tests.** The hold's `a_silent_peer_excuses_no_parent_that_an_unanswered_call_beside_it_may_lead_to`, `a_span_behind_another_peer_does_not_answer_an_abandoned_call_to_a_proxy` and `any_number_of_calls_to_a_silent_proxy_excuse_the_parents_behind_it`.

**What remains.** If only the client span in `cart` is late, and its server span has come, nothing tells the trace from one in which the bank is a proxy. It leaves as open-ended.

**Since version 15**, such a trace [is marked, or earlier traces decide](../which-spans-to-await.md#shapes-with-two-readings).
