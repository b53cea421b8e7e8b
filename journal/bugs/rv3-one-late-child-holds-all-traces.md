# RV3. One late child makes whole traces wait a minute

**Status:** fixed in version 16. This was the cause of [FE14](fe14-follow-ups-that-no-wait-would-gain.md).

**Found by** an independent review of the code.

**How it showed.** A share of all traces had a prompt child in another service, and one single child came 8 s late. At a share of 35%, 110 of 160 later whole traces waited a minute. At 85%, 30 waited and were marked.

**Cause.** One late child began a wait that no waits in vain could end for ten minutes, and prompt children kept the kind worth awaiting. After that, its traces were still marked for a day.

**Fix.** Each late child buys ten waits, and the marks end with the waits (`planner/src/learning/allowance.rs`). Tables report the waits that begin, since one is known to be in vain only after the hold.

| Option | Judgement |
|---|---|
| Await a child only once eight were late | On paper. The first eight would become late records of unmarked traces |
| Always count the waits as they begin | On paper. A burst of failures would use up what a slow queue has earned, and its other traces would lose their children |
| **Count them as they begin until eight children were late, and then as they end in vain** | Chosen |

**Cost.** This narrows a promise: once the waits are used up, a trace without its usual child is no longer marked, until another child is late. The verdict takes a second or two to reach the tables, and the waits that begin meanwhile come on top. A new leader allows for 80 waits in vain.

**Tests.** The script `lateness::one_late_follow_up_marks_at_most_ten_traces`, and the planner's `one_late_follow_up_buys_ten_waits_and_no_mark_outlasts_them`.
