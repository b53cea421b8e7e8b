# 102. A span can be output twice after a part is given up

**Status:** open
**Known issue:** After `etg accept-gap` has given up a damaged part, a span that was output before can be output again. Prefer `etg repair`, and drop duplicates downstream after such a gap.

**How it showed.** In one of 200 seeds in which a part that was read is destroyed and given up. It fails with the engine of bfd119b too.

**Cause.** Not diagnosed. Probably the part had the only record of that span's output.

**Fix.** Not tried.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen span_is_doubled_after_a_part_is_given_up` is a known failure.
