# 162. After a brand-new segment is lost, the next request with its number can be lost too

**Status:** fixed

**How it showed.** In the [fresh seed](../fresh-seeds.md) 229055000001. A segment was deleted 0.2 s after its write, when a collector had indexed it and no plan had it. The receiver restarted and used its number again. A failing trace that was acknowledged then was never output.

**Cause.** The fix of [bug 10](10-lost-newest-segments.md) goes by the plans. That collector, which had not restarted, answered for the new segment from what it had kept of the old one.

**Fix.** A collector that is asked for a new block first drops what it has kept of those segments, as no plan has them yet. One that reads a planned block again, and finds it changed, drops its copy and tries once more. An independent check then found that the work could halt for good, as a collector still reported the slot's old end. One that finds a segment missing now looks for that end afresh. If the deleted segment does get into a plan, that is [bug 190](190-number-is-used-again-before-its-plan.md).

**Cost.** A segment that is indexed a second time, in several blocks, or after it was read ahead, has its start fetched again. On live streams that is rare.

**Tests.** `cargo test -p etg-sim --test frozen cached_segment_hides_its_replacement`, `cargo test -p etg-sim --test scripted read_to_its_true_end`, and `cargo test -p etg-log that_had_its_number`.
