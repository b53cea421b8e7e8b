# 236. A part can come out differently when it is made a second time

**Status:** open
**Known issue:** In 1 of some 9,000 simulations, a part of the output was different when it was made a second time, after the settings had been changed. The output broke no other rule. But `etg repair` may be unable to rebuild such a part as it was, so keep a backup of the store.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 148092000031. The settings were changed, and the saved tables were lost once. The seed fails at 46e92289 too.

**Cause.** Not traced.

**Fix.** Not tried.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen part_is_made_differently_a_second_time` is a known failure.
