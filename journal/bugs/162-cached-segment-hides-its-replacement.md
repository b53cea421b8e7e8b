# 162. After a brand-new segment is lost, the next request with its number can be lost too

**Status:** open
**Known issue:** If something other than `etg` deletes a slot's newest segment within about a second of its write, and the leader and that receiver both restart, the requests of the slot's next segment can be acknowledged and never output. Nothing reports it. After any loss in the log of requests, restart the collectors before the receivers.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 229055000001. A segment was deleted 0.2 s after its write, when a collector had indexed it and no plan had it. The receiver restarted and used its number again. A failing trace that was acknowledged then was never output.

**Cause.** The fix of [bug 10](10-lost-newest-segments.md) goes by the plans. That collector, which had not restarted, answered for the new segment from what it had kept of the old one.

**Fix.** Not tried. A collector could check a kept segment's identity when it is asked to index it again.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen cached_segment_hides_its_replacement` is a known failure.
