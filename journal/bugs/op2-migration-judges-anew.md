# OP2. `etg migrate` judged the old lookback by today's rules

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** With files of lines and the rule `http.status_code>=500`, 10 of about 360 traces with `error=1` were never output.

**Cause.** The new cluster indexes the old lookback again, and took every error before the handover for that of a trace which was output. But the rule now also matches `http.response.status_code`.
A change of rules shortly before the migration had the same root. A trace that was held for a removed rule was lost, and an added rule found traces from before its time, which could lack their first spans.

**Fix.** The manifest has the old store's verdicts, from the errors that its plans list (`store/src/migrated.rs`).

- An error in a range that the old store had finished starts a trace only if the old store was holding it.
- With a reach in lines, the traces that were output within a reach of the handover are named. Version 1 lists no errors, so there they come from its last parts.
- If an error that is not output may be due to a removed rule, what the old store had indexed is indexed with that rule too.

Stores that were migrated earlier have no verdicts, and keep their rule, so their parts are rebuilt as they were.

**What failed.** Ignoring the overruled errors altogether lost late records: a released trace is watched for late spans only within the lookback of one of its errors. They still count for released traces.

**Cost.** The manifest grows by 35 bytes for each named trace. With over 32,768 held traces it gets no verdicts, which loses none, but lets an added rule find traces in the old lookback.

**What remains.** A removed rule applies to whole calls for blocks, so it can keep a few traces from just after its removal.

**Tests.** `migrate::lines_that_are_judged_otherwise_now_neither_lose_nor_repeat_a_trace` compares with the old release, run to its end on a copy. `migrate::each_span_is_judged_by_the_rules_of_its_time_and_a_requested_change_applies` has a log of requests.
