# 11. While segments cannot be written but probes can, the lookback runs out, with no mark

**Status:** fixed

**How it showed.** A bucket refused writes under `segments/` for 100 s. All 100 traces lacked an acknowledged span for good.
**Cause.** After each failed write, a small object under `probes/` made the receiver ready again. The planner saw brief faults, and let its clock run.
**Fix.** The probe is a real segment, with a request that is only padding, of the size that failed and at most 4 MiB.
**Cost.** One such segment for each fault. It is tried once a second, and no longer twice. A receiver that has just started is still taken to be ready until a write fails.
**Tests.** `cargo test -p etg-sim --test scripted no_segment_can_be_written`.
