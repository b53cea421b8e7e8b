# CL2. `--follow-links` loses the linked traces of an error trace that is held

**Status:** fixed in version 16

**Found by** an independent check of the exporters.

**How it showed.** A consumer failed and linked to a healthy trace, and its own trace was held for a missing parent, or kept growing. None of five linked traces was stored, and nothing warned.

**Cause.** Links were read only at the release. A request finds only what the lookback has by then.

**Fix.** A pending error row asks for its new links in each window that touches it, and for all of them again at its release. It remembers how far it has read, so no span is read twice.

**Cost.** With `--follow-links`, a held row takes up to 3 kB for the IDs, and the links of a held trace are listed twice. After a takeover a trace can bring up to 128 further traces.

**What remains.** Nothing counts the links of which no span was found. Such a link may also name a trace of another system, or one that is yet to begin.

**Test.** The script `keeping::the_links_of_a_held_trace_are_followed_before_those_traces_leave_the_lookback`.
