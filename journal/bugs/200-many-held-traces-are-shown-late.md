# 200. Beyond 2.6 MB/s of held traces for each assembler, the page shows them late

**Status:** fixed

**How it showed.** An independent check saw held traces reach the page 23 to 35 s late, at 8 MB/s and more. The guarantees say that the page shows a held trace in the meantime. Only `docs/query.md` names an allowance.

**Cause.** A part takes 1 MiB of snapshots, and there is a part every 0.4 s. The others wait for later parts, oldest first ([64](64-held-traces-are-not-shown.md)).

**Fix.** From version 12 on, a part takes every snapshot that is due. A trace is first shown in the window that would otherwise have released it, so a window's snapshots are bounded as its traces are.

**Cost.** A burst of timeouts writes each held trace twice, and the page indexes it twice.

**Tests.** `cargo test -p etg-sim --test scripted eight_megabytes`
