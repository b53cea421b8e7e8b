# 200. Beyond 2.6 MB/s of held traces for each assembler, the page shows them late

**Status:** open
**Known issue:** If held traces come at more than about 2.6 MB/s for each assembler, as in a burst of timeouts, the page and `etg show` get their spans ever later, and at worst only when they are released. The output is not delayed, and nothing is lost. More assemblers share that limit.

**How it showed.** An independent check saw held traces reach the page 23 to 35 s late, at 8 MB/s and more. The guarantees say that the page shows a held trace in the meantime. Only `docs/query.md` names an allowance.

**Cause.** A part takes 1 MiB of snapshots, and there is a part every 0.4 s. The others wait for later parts, oldest first ([64](64-held-traces-are-not-shown.md)).

**Fix.** None. The limit is what keeps a burst of timeouts from doubling the writes to the store, which would shorten what retention keeps, and the work of the page, which then [falls behind](77-readers-fall-behind.md) with the traces that are output too.

**Cost.** None.

**Tests.** `cargo test -p etg-sim --test scripted eight_megabytes` is a known failure.
