# 982. `always_sample` delays error traces, and the remedy lost sampled ones

**Status:** the loss is fixed. The delay is open, unless `--shed` is given.

**Found by** the benchmark `target-keep-all`, and the loss by an independent check of the policies.

**How it showed.** At 1M spans/s on six assemblers of 512 MB, error traces waited up to 59 s after 25 s of traffic, and half had not come when the run was ended. The planner knew nothing of triggers.
It now counts them as load. Version 13 also [shed sampled traces by default](../shedding.md#shedding-by-default) above 1M spans/s. At 2M spans/s the longest wait was then 10.4 s, and 12% of the acknowledged traces that the policy asked for were kept.
After a node's pause of 50 s, the same default deleted about half of 1.6M traces at an eighth of its threshold.

**Cause.** The default put promptness above keeping what was acknowledged.

**Fix.** Nothing is shed without `--shed`, in a store of any version. Two further faults went with it:

- A leader without the flag went on shedding if the last plan had, even with `--never-shed`. It now stops with its first plan.
- `--never-shed` was refused beside a configuration file's `shed`. It now overrides that.

**Cost.** Under a policy that asks for more than the cluster can do, error traces wait behind sampled ones, until the log is full and refuses requests. Only a second table would avoid both.

**Tests.** `sampled::policies_that_ask_for_too_much_lose_no_trace_by_default`, which failed before. The three tests of shedding beside it now turn that on, and demand the same. `etg-lab bench target-keep-all` shows the delay.
