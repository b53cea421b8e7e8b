# 236. A part can come out differently when it is made a second time

**Status:** fixed

**How it showed.** In the [fresh seed](../fresh-seeds.md) 148092000031, the first making of a part lacked a late record that the second had. Retention was on, and the saved tables were lost once. The changes of the settings played no part.

**Cause.** A plan says from which window on the records of output traces count. The planner raises that only after it has heard of a new low watermark, but retention deleted the records at once. Window 60 counted those from 50 on, and retention
had deleted all below 58. A table that has its files does not notice. One that was rebuilt without them had forgotten a trace of window 57, and dropped its late span. It could as well have output that trace again.

**Fix.** Retention keeps the pages of records that the oldest unfinished window counts (`store/src/sweep.rs`). A table that is rebuilt finds them by their names, as their plans may be gone.

A finished part can still depend on a record that retention deletes before it, and `etg repair` then refuses to rebuild it, as [store.md](../../crates/recovery/README.md#repair) says. That follows from a limit on the store: a part may depend on the oldest that was
kept in its time, so all parts could be rebuilt only if the records were kept for twice as long as the limit allows.

**Cost.** The records of one step, which is a 32nd of the limit, stay until the next.

**Tests.** `cargo test -p etg-sim --test scripted the_records_that_still_count`, and `cargo run -p etg-sim -- --frozen part_is_made_differently_a_second_time`
