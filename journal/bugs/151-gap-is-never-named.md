# 151. Beside a lost collector, records that Kafka has deleted stop the output without a word of them

**Status:** open
**Known issue:** If Kafka deletes needed records while a collector's machine is unreachable, the output can stop with "no collector answers for stream", and the assemblers take the lead from each other every few seconds. Run `etg accept-gap --dry-run` to see whether records are gone, and bring that collector back or remove it from the list.

**How it showed.** In the fresh seed 203041000026. With five collectors, of which one had vanished, and four assemblers, the work never went on and never halted.

**Cause.** Inferred from the log. Four collectors answer that the records are gone, and the call then waits for the fifth. After a second of that the leader counts as stuck. Another takes over and makes the same call, so none ever gets its outcome.

**Fix.** Not tried. Once most collectors have reported the same change, the call need not wait for the others.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen gap_is_never_named_beside_a_lost_collector` is a known failure.
