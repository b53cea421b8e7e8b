# 237. A repair of the newest window can refuse for want of an earlier part

**Status:** open
**Known issue:** In 1 of some 9,000 simulations, a repair refused to rebuild the newest part, because it took an earlier one for damaged. The output was right.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 276092000029. It is not known whether the repair or its checker is wrong. The seed fails at 46e92289 too.

**Cause.** Not traced.

**Fix.** Not tried.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen repair_needs_an_earlier_part` is a known failure.
