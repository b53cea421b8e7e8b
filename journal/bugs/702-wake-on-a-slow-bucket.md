# 702. A receiver that wakes on a slow bucket still delays traces

**Status:** open

**How it showed.** `declared-failover-pause` of `lab/checks/receivers` was run with a bucket of 120 ms in place of 5 ms, and a pause of 72 s, on a busy machine. In four runs of eight, traces waited just over 10 s, or up to about 12 s, when the receiver woke.
In one of those, some waited 23 s from about 15 s later. The traces that the check listed were whole and unmarked.

**Cause.** Not traced. The first writes after the pause probably count as slow. The longer wait looks like an old copy that is taken for a sender's backlog, as in [622](622-long-waits-for-senders-that-have-moved.md), since those slow writes count as an overload.

**Tests.** None in the project. With its own bucket, the scenario holds.
