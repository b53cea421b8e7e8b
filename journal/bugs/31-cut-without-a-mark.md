# 31. A trace that is cut by a smaller setting, or is large under `--hold 0s`, has no mark

**Status:** fixed

**How it showed.** The reach was shortened, or the hold turned off, while a trace was getting spans. It was output without its last span and without a mark. So was a trace of over 4 MiB with an open end, under `--hold 0s`.

**Cause.** `reach_shortened` was given only for one old reach after the change. A hold below the reach never counted as having run out. Large traces were not searched for open ends.

**Fix.** A trace that began before the change is marked if it is output within the old reach of its last span, or while it is growing after the hold was turned off. Large traces are searched.

**Cost.** A plan records when the hold was turned off.

**Tests.** `each_mark_needs_its_cause` and `a_trace_that_is_cut_because_the_hold_was_turned_off_is_marked` in `cargo test -p etg-core --lib table`, and `cargo test -p etg-sim --test scripted delayed::a_large_trace`
