# 43. After a moment of stale DNS, no assembler ever leads

**Status:** fixed

**How it showed.** Assembler 0 started while DNS still gave its address for assembler 1. Both then stood by for good, ready and healthy. `--id 1` on
both did the same.

**Cause.** A standby gives way without limit to any healthy node before it in the list. With a wrong place, that node was itself.

**Fix.** A probe's answer has the place that an assembler takes for its own. A standby or a leader gives way only to a node that agrees on its place.
Those places decrease along any chain of giving way, so some assembler always leads. A collector has no place.

**Cost.** One more field in the protocol. While assemblers disagree on the list, two may lead, which is harmless.

**Tests.** `cargo test -p etg --test program misplaced::`.
