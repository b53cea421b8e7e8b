# 362. Three simulations have waits that their faults do not explain

**Status:** open
**Known issue:** In 3 of some 13,000 simulations, a trace waited longer than its faults explain: twice beside a lost receiver on a slow bucket, and once while it was held. No span was lost.

**How it showed.** In the [fresh seeds](../fresh-seeds.md) 15096000041, 46096000024 and 159096000053. All three fail at 8c93ebf0 too.

**Cause.** Not traced. They may have different causes, and the last two may be cases of [bug 157](157-waits-add-up.md).

**Fix.** Not tried.

**Cost.** None.

**Tests.** The frozen `held_trace_is_late_after_one_fault`, `output_resumes_late_beside_a_lost_receiver` and `output_resumes_late_after_slow_segments` are known failures.
