# NP5. Sampled traces push error traces out of the export

**Status:** fixed from version 14 on

**Found by** an independent check of the fix for [PO1](po1-backlog-is-thinned.md).

**How it showed.** Errors were at half of the limit, beside sampled traces at three times the limit. After a pause of 30 s, 305 of 3,000 error traces were never exported. Batches of 5 s and held traces lost some without any fault.
After the pause, `th` of the sampled traces added up to under half of them.

**Cause.** Both classes spent one budget, and sampled traces left only a guess of what errors would need. Once their part was spent, their probability was 0, for which no threshold can stand.

| Option | Judgement |
|---|---|
| Charge a window's errors first | On paper. It takes a second pass over the rows, and does nothing for errors that are held or come in a later batch |
| **A budget for errors alone, and one for all traces** | Chosen. Whether an error trace is exported no longer depends on what sampled traces have spent |

Sampled traces also keep an eighth of what errors leave, however large the debt is.

**Cost.** When errors begin in a backlog of sampled traces, that backlog can get up to twice the limit. Later sampled traces pay for it.

**Test.** `export_limit::mixes::sampled_traces_push_no_error_out_and_their_thresholds_add_up`.

**What remains.** While errors take the whole limit no sampled trace is exported, so `th` cannot count those.
