# 238. Beside a receiver that keeps failing, a segment is fetched too often

**Status:** fixed

**How it showed.** In the [fresh seed](../fresh-seeds.md) 16092000065. The log as a whole was fetched 1.09 times. The seed passes at 46e92289, before cursors were checked for [bug 190](190-number-is-used-again-before-its-plan.md).

**Cause.** Those checks. Any new process of a receiver might have written to its slot without reporting that. So each that came and fell silent had the slot's last segment read again, although it had got no request.

**Fix.** A receiver now reports its claim of a slot before it writes there. The planner has the cursor checked only for those that have.

**Cost.** It is in that of bug 190.

**Tests.** `cargo run -p etg-sim -- --frozen segment_is_fetched_often_beside_a_flapping_receiver`.
