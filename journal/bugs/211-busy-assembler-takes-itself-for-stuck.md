# 211. A busy assembler takes itself for stuck, and blames the disk

**Status:** fixed

**How it showed.** On an overloaded machine, two assemblers that worked off a million held traces took the lead and the shards from each other again and again. Their logs said "the disk does not answer" for
plans that it had, and advised moving those away.

**Cause.** Plans are read ahead, and such a read gets no further while the assembler works on an earlier plan. Each read was timed from its start, so that work counted as a stall of the store: after 0.6 s for the
watchdog, and after 5 s for the warning.

**Fix.** The watchdog times only the wait for the next plan (`cluster/src/plan_log.rs`). The warning counts its 5 s in ten ticks, of which a busy caller uses up one (`store/src/reading.rs`).

**Cost.** A read ahead that hangs counts only from when its plan is needed. On a machine that keeps a node off the CPU for half a second, others still take over from it.

**Tests.** `cargo test --workspace --lib -- an_assembler_stalls_while a_read_does_not_hang`.
