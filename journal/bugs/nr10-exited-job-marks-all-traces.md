# NR10. A job that has exited gets all traces marked for an hour

**Status:** partly fixed
**Known issue:** With nothing declared, a sender that exits in the last 20 s before its receiver goes for good looks stuck. All traces are then marked for `--sender-patience`.

**Found by** an independent check of the fixes for senders and alerts.

**How it showed.** A job sent one span and exited, 40 s before its receiver was drained for good. All traces were still marked after 14 minutes, and the status announced 47 more.

**Cause.** Every resource that had come in the receiver's last 70 s counted as stuck for the whole patience. Since [IN5](in5-sender-backs-off-after-the-return.md), that marks all traces.

**Options.**

| Option | Why, or why not |
|---|---|
| End every such mark after ten minutes | A sender that is really stuck for longer leaves partial traces without a mark again |
| Note that the client has closed its connection | A job behind a gateway has none of its own, and many live senders close theirs after each request |
| **Compare the resource's silence with its own rhythm** | It needs no new notice, and works behind a gateway |

**Fix.** A resource had *ceased* if, when its receiver failed, it had been quiet at every receiver for over 20 s, and for over twice its longest gap so far. The plan records that with its exposure.
Its wait, the marks, the prolonged holds and the status then all end after ten minutes, for which the receiver's absence marks traces anyway. It needs version 14.

**Cost.** A sender with pauses of over 85 s looks new each time. If one is stuck for over ten minutes, later traces that it takes part in can be partial without a mark.

**What remains.** A process that exits just before the failure leaves the same notices as one that is stuck from then on. Only the end of the patience tells them apart.

**Tests.** `cargo test -p etg-planner a_resource_that_`, and the case NR10.
