# 238. Beside a receiver that keeps failing, a segment is fetched too often

**Status:** open
**Known issue:** Beside a receiver that keeps vanishing, a single segment of the log can be fetched about four times. That costs only reading.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 16092000065. The log as a whole was fetched 1.09 times. The seed passes at 46e92289, so the checks of cursors for [bug 190](190-number-is-used-again-before-its-plan.md) may be the cause.

**Cause.** Not traced.

**Fix.** Not tried.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen segment_is_fetched_often_beside_a_flapping_receiver` is a known failure.
