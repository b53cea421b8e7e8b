# 157. Beside a lost receiver, some waits pass their limits by a few seconds

**Status:** open
**Known issue:** When a receiver is lost while a trace is held, or soon after all receivers were restarted, traces can wait a second or so longer than the guarantees' limits, and the log of requests can be trimmed some seconds late. They are whole. Replace a lost receiver at its address.

**How it showed.** In [fresh seeds](../fresh-seeds.md). In 16051000004 a held trace came 0.4 s after its limit, in 229051000013 a trace came 56 s after the last fault where 55 s are allowed, and in 109051000014 a segment went 5 s late.

**Cause.** Not traced in detail. Each has a receiver that stays silent, so the wait of [bug 71](71-receiver-not-replaced.md) comes on top of a hold or of the wait for earlier retries.

**Fix.** Not tried. Those waits keep traces whole, and the limits were not raised for them.

**Cost.** None yet.

**Tests.** The frozen scenarios `held_trace_waits_for_a_lost_receiver`, `log_is_trimmed_late_beside_a_lost_receiver` and `receiver_is_lost_soon_after_all_have_restarted` are known failures: `cargo run -p etg-sim -- --frozen NAME`.
