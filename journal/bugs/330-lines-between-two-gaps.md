# 330. A line that was listed again between two gaps was output twice

**Status:** fixed

**How it showed.** An independent reading of the fix of [bug 44](44-lost-plan.md) suspected it, and a test with Kafka confirmed it. Plans were lost, Kafka had deleted the first of their records, and a later one was given up.
After `etg accept-gap`, a line that had been output with its trace came again in a late record.

**Cause.** Only its position shows that a line is a copy. The command knows how many positions a stretch had, but not how they were divided among its holes, and gave them all to the first. So the lines between two holes
were placed too late. The second hole can be an earlier gap, or a record of many lines that the stretch shares with a later block.

**Fix.** Kafka deletes only the start of a partition, so it still has every other hole. The command now counts their lines, and of a shared record those before the later block (`accept_gap/stretches.rs`).
Only the first hole's size is then unknown, and follows from the total. OTLP spans are recognised by their content, and a file has no second hole.

**Cost.** The command reads those holes, a shared record twice.

**Tests.** `cargo test -p etg --test program -- between_two_gaps no_line_is_output_twice`. The second hole is an earlier gap. In two of them the lost plans end within a record, which follows that gap or is part of it.
