# AS6. What was learned is dropped beyond 4,096 signatures

**Status:** fixed

**Found by** an independent check of the assembly.

**How it showed.** A queue's two groups were learned. Then 4,400 endpoints were met, and a trace left without its second consumer.

**Cause.** Plans kept the most recently met verdicts. Most of those change no wait, or only shorten it.

**Fix.** Verdicts that lengthen a wait have room of their own, for 8,192. Beyond that, the oldest are merged into one verdict for each kind of end. From version 14 on, that applies to every end of its kind that is neither excused nor lengthened itself, until a day after the last merged one was met. A part's tallies also keep room for the answers of peers and queues.

**Options not taken.** Only sorting such verdicts first would have moved the silent loss to the next cap, and let old peers displace all excuses.

**Cost.** A plan may have three times as many verdicts. Beyond the cap, traces wait and are marked for spans that may not exist.

**Tests.** The planner's `verdicts_that_lengthen_a_wait_outlast_any_crowd_of_endpoints` and `beyond_the_cap_on_those_every_end_that_may_have_had_one_waits_for_a_day`.
