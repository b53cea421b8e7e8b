# Simulation and fuzzing

**Problem.** The promises must hold for every order of crashes, pauses, cuts and half-done writes. Runs with real
processes try a handful of orders a minute, and cannot repeat one.

## Options

| Option | Why, or why not |
|---|---|
| A model in TLA+ or Stateright | Exhaustive, but about the model. Every bug below was in a detail that a model leaves out |
| turmoil or madsim under tonic | Covers the gRPC layer too, but pays for HTTP/2 on every call and needs a `--cfg` for the whole build. Not measured |
| **tokio's paused clock, with our own network behind `Node`** | Chosen. The nodes spawn nothing and read no other clock, and clippy keeps it so |

`crates/sim` runs the real collector, assembler, coordinator, store and reader through their public interfaces. A
scenario fixes the streams, the nodes' limits and the faults. Named checkers judge what a reader got, with
`etg-reference` as the oracle. Scenarios come from two places: seeds search for bugs, and scripts guard against their return.

    cargo run -p etg-sim -- --seeds 20000 --from 3000000000   # search; `cargo test -p etg-sim` runs a few hundred of each kind
    cargo run -p etg-sim -- --seed 7                          # one seed's faults and logs; --verbose adds every message
    crates/sim/plant-bugs                                     # shows that each scripted scenario can fail

| Seeds from | Input |
|---|---|
| 0 | Files with a reach in lines. Some have a stalled stream |
| 1,000,000,000 | A reach in time or a lookback, producers that stray, outages and added streams |
| 2,000,000,000 | Either of those, with retention so short that it overtakes readers and writers |
| 3,000,000,000 | A Kafka topic: transactions, deletion, failing brokers, accepted gaps and backlogs |
| 4,000,000,000 | OTLP in protobuf or JSON, in files or a topic |
| 5,000,000,000 | OTLP with real trace structure, in a store that [holds traces](#held-traces) |
| 6,000,000,000 | [Senders, receivers and the log of requests](simulated-deployment.md), with a short hold and lookback |
| 7,000,000,000 | The same with the default settings, for longer than the lookback |
| 8,000,000,000 | Held traces or lines, with right and wrong clocks, spans long after the lookback, damaged saved tables and a changing number of assemblers |
| 9,000,000,000 | Receivers, with such clocks and such faults |

One seed in ten is calm, and two have one fault of one node. Most others have up to twenty faults and absurd limits, such as
blocks of one line, no room for an index, and pages of one byte. A run fails if for 30 s it gains neither output nor a plan that
gets further, so a livelock ends too.

**Not simulated:** HTTP/2 and Kafka's wire protocol (so not the Kafka client either), the local folder's syncing and loss of
power, real memory, the time that an assembler computes, collectors that can read only some streams, and `etg up`.
A collector's time is a guess: 1 ms a call and 1 ms a block. Simulated waits therefore measure the
timeouts, not the machine.

## The model of Kafka

A partition is a list of batches, fixed before the run, with records of one or many lines, gaps in the offsets, markers and
aborted records. A record has entered once it is below the high watermark, and can be read once it is below the last stable
offset. Up to two producers have transactions on a partition: back to back every 2 s, short ones, or ones of 12 s. The three
brokers can be down, hung or slow, and a new leader reports an old last stable offset. Kafka either deletes whatever a leader
has released, which must never halt the cluster, or deletes everything, after which an operator accepts the gap.

OTLP needed no checkers of its own. A span's name holds the line that it was made from, so the output is decoded back into
lines. If it is right as lines, the reference also checks it as OTLP.

## Held traces

**Problem.** The hold was the first state that one window hands to the next, and no seed had it turned on. The checkers of the other
kinds could not judge it either. They rest on a promise by the producers, and here there is none: what is owed depends on what the
spans say.

The generator therefore draws traces as services make them. It has timeouts whose callee comes seconds later or never, parents that
are late or lost, callers from outside, messages whose consumer is a child or links from another trace, silent peers, background
spans, further errors, copies, and records that cannot be decoded. Delays are drawn at and around the reach, the hold and the
lookback, each of which may be the longest of the three. The hold may be zero and the lookback off. On top of the usual faults, a
quarter of these seeds have very short retention, a third change the settings, a tenth have a gap, and up to a quarter end their
streams while traces are held.

| Option for the checkers | Why, or why not |
|---|---|
| Compute each trace's time of release with `etg-hold`, and compare | It shares the rule with the engine. And under faults the engine rightly releases later and with more spans, so there is no one answer |
| Work the answer out from the plans | It would trust the logical times in the plans, which are among the things to be checked |
| **Take each output as a claim, and check the claim against real times** | Chosen. An unmarked trace claims that a reach has passed since its last span and that it has no open end. One that is marked `hold_expired` claims that the hold has passed. Either must contain all that had entered by then |

The checkers know each span's role from the generator, and never decode an attribute. With no fault or one, they also bound the wait
from the moment when a trace was over. After each run, a new collector and a new assembler make every part again, with the opposite
limits on fingerprint sets. Each digest must be the stored one.

This found [eight bugs](bugs.md#found-by-the-simulation-of-held-traces). One output a trace twice, and two stopped the cluster for good.

Three checkers were corrected after seeds had failed. [An independent reading](changed-tests.md) found that the first two were wrong, and
are now as strict as the guarantees. The third is weaker than it was, and gives way to a real limit, which the guarantees state.

- `no_needless_mark` knew only the mark for a gap, and failed OTLP seeds that rightly had `near_skipped_record`. It now demands a cause
  for each kind of mark.
- `open_ends_are_shown_promptly` took the first snapshot for the first sight of a trace, even if the trace itself had come out before it.
- `snapshots_precede_their_trace` demanded that a trace keep every span of its snapshots. A window that reads further back for one held
  trace also shows older spans of another, and those can be gone by its release. The checker now demands the spans within the lookback,
  and the guarantees say so. Keeping the others would let holds that overlap stop the lookback from ever moving.

**Not checked:** when the settings change, a trace is owed only what the least of all settings promises. Silent peers and error rules
never change. Traces of over 4 MiB occur only in scripts. Of a trace that began before a gap was accepted, only this is checked: if it has
one error and lacks the mark for the gap, it has all that entered from a reach before that error until its release.

**Numbers.** After the first seven fixes, 40,000 fresh seeds ran: 20,000 from 5,000,100,000 and 20,000 from 5,000,200,000. A seed takes
about 0.15 s of CPU. One seed found the eighth bug, after whose fix 6,000 more passed. In one, the simulator itself made parts again while a partition was still down. Three
broke `wait_is_bounded`, and are **not fixed**:

| Seed | What happens |
|---|---|
| 5,000,115,822 and 5,000,208,732 | The leader is lost while a transaction of 12 s hides records, and another transaction opens before its successor's first cut. The trace waits for both, and the checker allows for one. This follows from the [first limit below](#limits-that-the-simulation-showed) |
| 5,000,119,190 | With no fault, a trace came out 1.013 s after its hold had expired, where the checker allows 1 s. Cuts are timed for the end of a reach, but not for the end of a hold |

## Scripts instead of regression seeds

**Problem.** A review undid eleven fixes, and the regression tests of five still passed. Each was a seed, and a seed's
meaning drifts with every change to the generators or to the engine's timing.

Freezing the drawn scenario as data was one option. It survives changes to the generators but not to the timing, and no one can
read it. So each is now a script of a few lines (`crates/sim/tests/scripted`), and `planted-bugs.sh` names for each script a
bug that it must catch. The first scripts missed 16 of 99 planted bugs, and caught a few others only by accident. That is why
a bug now names its tests, and why `plant-bugs` fails if a test has no bug.

All bugs are compiled into one program, and an environment variable switches one on. That takes one build and a few seconds of
tests, instead of a build for each bug.

Three mechanisms were deleted, as no scenario could be made to need them:

| Mechanism | Why it was not needed |
|---|---|
| The logical clock stood still during an outage | The recorded outage already extends both the wait and the lookback |
| Cuts with equal ends were merged | The limit on pending cuts already bounds their memory |
| A hedge after a call to a suspect was free | Suspects are asked last, so such hedges are too few to use up the budget |

Three others have no script, and stay. The limit on pending cuts only bounds memory, and has a unit test. Connecting to all
collectors in advance saves handshakes, which are not simulated. The mark on a part that lacks a lost block is nearly always
implied by the mark for being near a gap, but not when an old part is repaired.

## Numbers

The first 20,000 seeds of each kind were started at 751ccef, and none failed. On a crowded machine, only the first kind ran in one
piece. The others ran in overlapping ranges, some of which were stopped by a time limit, so a few slow seeds in them have no
verdict. The waits are the worst of the ranges that ran to their end.

| Seeds from | In ranges that ended | Worst wait, no fault | Worst wait, one fault |
|---|---|---|---|
| 0 | 20,000 | 0.49 s, of 1 s allowed | 2.15 s, of 3 s allowed |
| 1,000,000,000 | 0 | | |
| 2,000,000,000 | 3,100 | 5.47 s, of 6 s allowed | 7.7 s, of 10 s allowed |
| 3,000,000,000 | 6,000 | 5.46 s | 6.9 s |
| 4,000,000,000 | 6,000 | 5.48 s | 7.2 s |

20,000 seeds take about 15 minutes of CPU for the first kind, and about an hour for each of the others.

## Limits that the simulation showed

- **Only the leader knows when records entered that are not yet indexed.** If it is lost while a long transaction hides them,
  their reach starts again when the transaction ends. One seed had a trace out 6.1 s after a 12 s transaction, with a
  reach of 5 s. Saving pending cuts in the plans would avoid that, at the cost of a plan each second while the transaction is open.
- **Gaps are simulated only with a reach in time.** Records that were deleted unread take no positions, so they break a reach
  in lines for good, and later traces can be cut short without the mark.

## Fuzzing

Four targets (see `fuzz/README.md`) ran for two minutes each under AddressSanitizer and a limit on allocations, and for
three and a half without: 1.6 million inputs of spans, 210,000 series of requests, 94,000 runs with a lying collector and
over 70,000 with a spoilt store. Mere random bytes would pass no digest or checksum, so three of the targets forge fields
of genuine messages and objects. These runs predate the present engine, to which the targets were ported. What they found is in
[bugs.md](bugs.md).

## Wrong guesses

- *A test that passes and is about a mechanism guards that mechanism.* A paused leader was meant to wake up and find its
  records deleted. It heard of its successor first, and stepped down before it read anything.
- *A backlog's cost shows at large sizes.* The worst case found was one that only just exceeded the collectors' memory.
- *Faults would find a wrong answer.* None did, until traces were held. The first 100,000 seeds all passed, and all that later ones found was
  waiting. That took a wider draw, not more seeds: 64 collectors, and a copy that lags for good.
- *A checksum makes a plan safe to use.* It only shows that someone wrote it.
- *A block's turn cannot exceed its offset.* With a block size of one byte, empty blocks are closed too. Seed 395 caught
  this mistake in a fix before it was pushed.
- *Twice the bytes is a fair bound on overload.* In streams this small the seals are much of what is read, and hedging
  every call came to only 1.44.

For a time, `plan-has-time-of-last-cut` was not caught. The checker was at fault: it judged an object when that was deleted, but readers
lose it when the low watermark rises. It now checks at that moment.

## Fresh seeds on commit 00d21f2

`cargo run -p etg-sim -- --seeds 20000 --failures 60 --from K007000000` was run for each K from 0 to 5. No trace was lost, repeated
or cut short. Four of the 120,000 seeds failed.

- Seed 4007016228 marked traces as near a skipped record, where only spans without a trace ID had been skipped. A block lists its first
  32 defects, and any beyond those counted as harmful. This is fixed.
- Seeds 1007005625, 4007009526 and 1007018744 break `progress_after_faults`, and **are not fixed**. In each, one window takes over
  30 s while its nodes keep working. The first two have replies of 1 and 100 bytes after an outage of 32 s. In the third, the plans do
  not fit a cache of 1,000 bytes, and are read over and over. That no part would ever finish has not been ruled out.
