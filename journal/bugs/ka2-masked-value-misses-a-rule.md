# KA2. A masked value misses a new error rule while no leader runs

**Status:** fixed

**Found by** an independent check of what [NF4](nf4-new-rule-misses-masked-values.md) had left.

**How it showed.** The log was kept apart, the only assembler was down, and a redacting receiver was cut off from the store for 20 s. `etg reconfigure --error-rule` returned, and all 50 traces that were then acknowledged and matched the rule were never output.

**Cause.** The receiver renewed its lease because the log announced no newer revision. No leader was there to announce one.

**Fix.** The leader also replaces a heartbeat in such a log. A receiver without the store renews its lease only while it sees that change, and otherwise refuses requests.

| Option | Verdict |
|---|---|
| Refuse whenever the store does not answer | The simplest, and it closes the remaining case. But SDKs would drop their spans in every outage of the store, which is far more common |
| A heartbeat only while the leader cannot reach the store | It saves the writes, but a receiver that alone is cut off would always refuse |

**Cost.** Two small writes a second to a log that is kept apart. As an outage of the store begins, requests wait for up to a second. With neither the store nor a leader they are refused, also after the only assembler has restarted during that outage. `etg reconfigure` takes a second longer.

**A second trigger (FA2).** An independent check of the fix cut the leader off from the store together with the receiver, and from the command too. To the cluster that looks like a store that is away for all, and to the command like a stopped cluster. So with a log that is kept apart, the command now fails if no assembler confirms new error rules. They are stored all the same. Its test is `program reconfigure::new_error_rules_for_a_log_that_is_kept_apart_are_promised_only_by_an_assembler`.

**Test.** `a_receiver_knows_the_newest_revision_only_while_a_leader_announces_it` of the log.
