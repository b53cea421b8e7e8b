# 106. A held trace can be lost if a part is destroyed while the saved table is damaged

**Status:** open
**Known issue:** If `tables/` is damaged and a recent part is destroyed and given up, a trace that was being held can be in no output. Its later spans still come as late records. Prefer `etg repair` to `etg accept-gap`.

**How it showed.** In seed 238000006068, and with the engine of bfd119b too. A trace had a snapshot and three late records, but was never output.

**Cause.** Not diagnosed. Giving a part up is documented to lose the traces that it has or holds, so the checker may be wrong. Nobody has shown that this trace was among those.

**Fix.** Not tried.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen held_trace_is_lost_after_a_part_is_destroyed` is a known failure.
