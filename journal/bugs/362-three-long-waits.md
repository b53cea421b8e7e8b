# 362. Three simulations have waits that their faults do not explain

**Status:** partly fixed
**Known issue:** With OTLP in Kafka or files, if a new store's first leader is cut off before another assembler has heard from it, the first traces wait for up to 51 s. They are whole. Declare `--sender-retry` if it is true.

**How it showed.** In the [fresh seeds](../fresh-seeds.md) 15096000041, 46096000024 and 159096000053. All three fail at 8c93ebf0 too.

**Cause.** The two beside a lost receiver were not traced. They pass since [the model of the senders](../sender-model.md) and its waiting rows, so they were probably the backlog of the wait, as in [bug 157](157-waits-add-up.md).
The held trace was first blamed on open transactions, which its log names from 5 s to 40 s. That was a wrong guess, as they last only 2 s each. The first leader stores the first plan and is cut off 30 ms later.
The next runs on another machine and has heard of no cut. So that plan may be from before a long outage ([193](193-outage-before-the-first-plan.md)), and it waits for a Collector's longest backoff. That is the price of an undeclared producer, as in [310](310-restart-soon-after-another.md).

**Cost.** None.

**Tests.** The frozen `output_resumes_late_beside_a_lost_receiver` and `output_resumes_late_after_slow_segments` pass. `held_trace_is_late_after_one_fault` is a known failure, and passes with `--sender-retry 3s` (`a_held_trace_is_prompt_after_that_fault_…`).
