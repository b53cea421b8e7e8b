# NG9, NG10. A queue behind a slow link is missed, and scattered clocks pass for one

**Status:** NG9 fixed, NG10 open

**Found by** an independent check of the fixes of receivers.

**How it showed.** With a folder as the store, a Collector's small requests queued behind the receiver's slow link. Up to 23 of 50 traces were partial, without a mark (NG9). A Collector that forwarded 50 hosts with clocks spread over a minute made other traces wait 20 s, without a fault (NG10).

**Cause.** By reading only. A request of one packet that is answered at once adds nothing to a sender's debt. And a sender's usual lag is the lowest value of a median that wanders.

**Tests.** The cases NG9 and NG10.

**Later.** A steady sender that is late is awaited whatever the cause: see [Following the senders' progress](../senders-progress.md). The case NG9 passes.
