# `always_sample` delays error traces

**Open, and lessened.** At 1M spans/s on six assemblers of 512 MB, error traces waited up to 59 s after 25 s of traffic, and half had not come when the run was ended. The planner knew nothing of triggers.
It now counts them as load, and with `--shed` [sheds sampled traces](../shedding.md) beyond the assemblers' capacity. On a busy machine the longest wait is still 23 s, against 9.4 s without the policy. The collectors are now the limit.

`sampled::policies_that_ask_for_too_much_are_shed_and_that_is_counted` tests the shedding, and `etg-lab bench target-keep-all` shows the delay.
