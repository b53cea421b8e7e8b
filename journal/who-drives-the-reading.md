# Who drives the reading

*This entry describes the first engine. [Cut, index, plan](cut-index-plan.md) says what has changed since.*

**Problem.** Four collectors share each stream, each byte should be read once, and a position is a line number, which
no one knows without counting all the lines before it.

## Options

1. **Collectors tail on their own, on a grid of byte offsets.** Collector k takes every fourth megabyte and reports its
   line counts; the planner adds them up. A backlog of one stream is then read in parallel. But 64 processes poll; a
   line across a boundary needs rules, and a line of 100 MB more rules; a collector cannot name the position of a
   malformed line; takeover means changing the grid; and length-prefixed records cannot be entered in the middle at all.
2. **Split by trace ID within a stream.** Each of the four reads every byte. Four times the floor.
3. **The planner asks: "go on from this cursor".** The reply is the next cursor, and the next block goes to the next
   collector. **Chosen.**

With option 3 a collector has no loop, no timer and no idea of membership. It answers three questions about blocks,
from its cache or by reading. So takeover is asking someone else, back-pressure is not asking, and an idle cluster
sends one message a stream in each round.

Its price is that one stream is scanned by one collector at a time, which caps a stream at what one core scans: many
times the 125,000 lines a second that one stream carries. Streams are scanned side by side.

## Cursors carry totals

A cursor holds running totals from the stream's start: lines, errors, malformed lines and a hash of IDs and lengths. A
block is just two cursors. This settled several things at once. A block that grows needs no merging. Counts survive a
restart and are never doubled by a repeated scan. The planner knows a window's errors without seeing an ID. And a
collector that reads a block again must arrive at an equal cursor, so a stream that was replaced cannot pass for the
original.
