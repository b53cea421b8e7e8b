# NF4. A new error rule misses masked values for a moment

**Status:** fixed

**Found by** an independent check of [the fix of redaction](po9-redaction-leaves-secrets.md).

**How it showed.** Spans that were sent up to 0.8 s after `etg reconfigure --error-rule` had returned were acknowledged and never output, if redaction masked the rule's value: 25 to 40 of 340.

**Cause.** Receivers asked for the rules every 2 s, or 6 s in a bucket, since collectors make up for a late receiver. For a masked value they cannot. A receiver that had just started even had the store's first rules.

**Fix.** A lease (`receive/src/settings.rs`). A receiver redacts a request only by rules that it has read at most 2 s before the request came, and the command returns no sooner than 2 s after storing them.
Until the lease is renewed, requests wait and hold traces back. After 5 s they are refused, which counts as a fault.

**Other options**, on paper. Asking the store for each request adds a round trip to each. Having the command wait for every receiver's word misses one that is paused or not yet started.

**Cost.** A receiver that redacts makes one request a second to the store. The command takes at least 2 s on a store whose rules have ever changed.

**Tests.** `program redaction::a_rule_on_a_masked_value_applies_…`, and one of the lease. With the bucket paused for 2, 3, 5 and 20 s, all traces stayed whole, and about as many were marked as before the fix.

**What remains.** If the log is kept apart from the store, a receiver that gets no answer from the store for a second goes on with its last rules. It cannot tell a store that is away for all, in which no rule can change, from one that only it cannot reach.
Refusing would have senders drop spans in every outage of the store, after which traces are promised to be whole.
The command could wait for such a receiver if its reports in the log named its revision. That was not tried. The case NF4b is an expected failure.

**Later.** The leader announces each revision in a log that is kept apart, and a receiver without the store renews its lease only if that log shows no newer one. The command cannot announce it itself, as it is not told where the log is. It waits 3 s more for the leader. So a receiver is still late if no leader can write to the log just then.
