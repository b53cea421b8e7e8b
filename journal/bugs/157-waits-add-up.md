# 157. Beside failed receivers, some waits pass their limits

**Status:** open
**Known issue:** While one receiver is ready, no trace should wait over 35 s for the others. But if receivers fail one after another, each while senders are still retrying after the last, traces wait for those retries, for up to about six minutes. When a receiver is lost while a trace is held, or soon after all were restarted, traces can also wait a second or so longer than the guarantees' limits. The traces are whole. Replace a lost receiver at its address, and leave a minute between faults that you cause.

**How it showed.** In [fresh seeds](../fresh-seeds.md). In 16051000004 a held trace came 0.4 s after its limit, in 229051000013 a trace came 56 s after the last fault where 55 s are allowed, and in 109051000014 a segment went 5 s late. In 6071000159 a trace has come just after its limit since the fixes of bugs [163](163-only-a-refusing-receiver-is-reached.md) and [191](191-refusals-show-that-senders-are-stranded.md). With faults every minute or so, an independent check saw no output for up to 5.5 minutes, where its promise [R14](../../lab/checks/PROMISES-receivers.md) allows 35 s.

**Cause.** Not traced in detail. Each has a receiver that stays silent, so the wait of [bug 71](71-receiver-not-replaced.md) comes on top of a hold or of the wait for earlier retries. The waits of minutes are what the fix of [bug 103](103-backoff-through-several-faults.md) costs.

**Fix.** Not tried. Those waits keep traces whole, and the limits were not raised for them.

**Cost.** None yet.

**Tests.** The frozen scenarios `held_trace_waits_for_a_lost_receiver`, `wait_is_long_after_several_faults` and `receiver_is_lost_soon_after_all_have_restarted` are known failures: `cargo run -p etg-sim -- --frozen NAME`. `log_is_trimmed_late_beside_a_lost_receiver` passes, but not by a fix: that segment is now kept on purpose, for bug 163, and [the checker allows it](../changed-tests.md#senders-that-may-be-stranded).

In the known failure `log_is_kept_beside_a_receiver_whose_disk_is_full` (seed 7081000054), a segment is kept 60 s past its limit for the same reason. That is within the five minutes that the documents allow beside a failed receiver, but the checker does not count a full disk among the faults that can strand senders.
