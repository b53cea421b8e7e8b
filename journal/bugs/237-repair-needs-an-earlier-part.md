# 237. A repair of the newest window can refuse for want of an earlier part

**Status:** partly fixed
**Known issue:** In 1 of some 13,000 simulations, a repair refused to rebuild the newest part, because it needed the records of an earlier one. The output was right. Keep a backup of the store.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 276092000029. The seed fails at 46e92289 too.

**Cause.** A part that no checkpoint covers is needed for its records. If it has none, a takeover or a repair does without it, but learns that only from a later plan which says that nothing was left to save.
The planner let the log be trimmed as soon as it knew that itself. On idle streams no such plan followed. The damaged part could then neither be rebuilt nor be passed over.

**Fix.** Such a part stays repairable until a stored plan says so, and the planner makes that plan even if nothing else is new.

After the fix, the fresh seed 116096000058 gave the same refusal. It passes at 8c93ebf0, so a later fix may have caused it, or only moved its timing. That was not traced.

**Cost.** When the streams fall idle there can be one more plan, and the log is trimmed a second later.

**Tests.** `cargo run -p etg-sim -- --frozen repair_needs_an_earlier_part`. `repair_needs_an_earlier_part_in_a_storm` is a known failure.
