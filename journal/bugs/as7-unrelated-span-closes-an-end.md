# AS7. An unrelated span closes an open end

**Status:** fixed in version 14

**Found by** an independent check of the assembly.

**How it showed.** A call timed out while its second attempt ran, and its first, refused after 2 ms, counted as having carried it out. A schema registry's server span beneath a producer counted as the message's consumer. Both traces left partial, and were called complete.

**Cause.** Any nested request served a call, and any entry span below a producer consumed its message.

**Fix.** A nested request stands for a call that has timed out only if it, or its server span, lasted until a tenth before the end. A server span with 429, 502, 503 or `UNAVAILABLE` that took under half of the call does not serve it either, since libraries also retry without a span for each attempt.
The plain server span of a request that has not carried the message is no consumer ([NA4](na4-plain-worker-is-no-consumer.md)). A late one counts as no further group. The search by clues, for giant traces, follows the same rules.

**Options not taken.** Requiring every server span to last as long as its call would hold the traces whose request had merely waited in a queue. The rule is not applied to calls that have failed in an unknown way, as libraries often work on for a while after a reply.

**Cost.** A call whose deadline passed between two attempts waits for the hold and is marked ([NA8](na8-needless-holds.md)). [NY1](ny1-earlier-attempt-ends-the-wait.md) has since made the rule for server spans stricter.

**Tests.** The hold's `tests::stand_ins`.
