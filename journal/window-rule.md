# The window rule

**Problem.** Streams never end, so they have to be cut into windows, and at the sale's rate a window is about as long
as the reach. Most traces cross a cut, and a failing trace often has error spans on both sides of one, since errors
travel up the call tree. Each trace must still come out once, and whole.

## What others do at a boundary

| System | At the boundary | Result |
|---|---|---|
| OpenTelemetry `tail_sampling` | Decides a fixed time after a trace's first span, and remembers the decision in a cache if one is configured | Later spans go out separately, or are judged as a new trace |
| Honeycomb Refinery | Decides shortly after the root span or on a timeout; sooner when memory is short | Later spans follow a remembered decision, which a restart forgets |
| Elastic APM | Decides on the root transaction alone | An error under a healthy root is not seen |
| zipkin-storage-kafka | Closes a session window after a gap | One trace can become several |
| The Tianchi contest's sample program | Fixed batches of 20,000 lines; pulls a batch and both neighbours | Whole, but a trace with errors in two batches is built twice, and a pull frees data, so it cannot be repeated |

The production samplers have no bound on a trace's spread, so they guess. The contest has our bound, and prints once at
the end, where a map hides its repeats.

## Options

1. **Remember the IDs that were output.** That is shared state: it must be durable, be agreed on by all assemblers, and
   be consulted in window order. Rejected on paper.
2. **Keep open traces in the assembler, and feed it each block once.** No block is asked about twice. But a block can be
   filtered only when all errors within a reach after it are known, and a trace closes a reach after that, so the wait
   doubles. The open traces are also state that a takeover must rebuild. Rejected on paper.
3. **A trace belongs to the first window that owns one of its error spans.** A window gathers a reach on both sides of
   what it owns. By the reach, that holds all spans of its traces, and so also any earlier error that makes a trace
   someone else's. Each window can be computed alone, in any order, any number of times. **Chosen.**

Two refinements:

- **Cede before pulling.** The obvious form pulls a trace, sees the earlier error among its spans, and drops it. We ask
  for the error IDs behind the window instead, and strike those first. A span then crosses the network once, and the
  assembler knows its traces before it sees a span, so it can write one that is larger than its memory without looking
  at all of it. This takes whole IDs: striking by fingerprint would lose a trace on a collision.
- **Cut at one position in all streams**, exactly a reach behind the slowest, and not at block boundaries. Uneven cuts
  are correct too, but what a window gathers runs from its lowest to its highest position, so they only cost more.

## Evidence

`crates/core/tests/window_rule.rs` holds the rule against a model without windows: 3,000 worlds with a reach of 0 to 4
lines and each stream cut at random, and 3,000 cut by the real frontier as the streams grow. It also checks that those
worlds can tell: of 1,000, gathering one line less made 175 wrong, and not ceding made 311 wrong. Two spans in
three lie at one end of their trace's reach, where such a mistake shows.
