# Simulation and fuzzing

**Problem.** The promises must hold for every order of crashes, pauses, cuts and half-done writes. Runs with real
processes try a handful of orders a minute, and cannot repeat one.

## Options

| Option | Why, or why not |
|---|---|
| A model in TLA+ or Stateright | Exhaustive, but about the model. Every bug below was in a detail that a model leaves out |
| turmoil or madsim under tonic | Covers the gRPC layer too, but pays for HTTP/2 on every call and needs a `--cfg` for the whole build. Not measured |
| **tokio's paused clock, with our own network behind `Node`** | Chosen. The nodes spawn nothing and read no other clock, and clippy keeps it so |

`crates/sim` runs the real collector, assembler, planner, store and reader through their public interfaces. A seed
draws the streams, the limits and the faults. One seed in ten is calm, two have one fault of one node, and seven have up
to twenty faults and absurd limits: blocks of one line, no room for an index, replies of one span, pages of one byte.
Twelve named checkers judge the record, with `etg-reference` as the oracle.

    cargo run -p etg-sim -- --seeds 100000     # ./test runs the first 500, and 100 of them twice
    cargo run -p etg-sim -- --seed 24421       # its faults and logs; --verbose adds every message

**Not simulated:** gRPC (size limits, flow control, a node's limit on concurrent calls), the local folder's syncing and
loss of power, real memory, the time that an assembler computes, monotonic clocks that run at the wrong speed, `etg up`, `etg repair`, and nodes
leaving at the end. A collector's time is a guess: 1 ms a call and 1 ms a block. Simulated waits therefore measure the
timeouts, not the machine. A seed's meaning changes whenever the code or the drawing does.

## Numbers

From seed 200,000 of each range, 10,000 were run at 9a17a12. Two with a reach in time [failed](bugs.md#found-while-mending-the-catching-up); with
their fixes all 10,000 of that range pass.

The first 20,000 seeds of each range pass, on the code of b85c268 or shortly before. Many were run again on cebdaa9, and
none failed. Earlier, 100,000 from 0 passed, in 19 ms of CPU each: 846 simulated hours and 65 million calls.

| Seeds from | Passed | Again on cebdaa9 | Worst wait, no fault | Worst wait, one fault |
|---|---|---|---|---|
| 0 | 20,000 | 20,000 | 0.58 s, of 1 s allowed | 2.16 s, of 3 s allowed |
| 1,000,000,000 (time) | 20,000 | 16,000 | 6.3 s, with a reach of up to 5 s | 8.8 s |
| 2,000,000,000 (retention) | 20,000 | 16,000 | 6.6 s, likewise | 8.7 s |

A run fails if for 30 s it gains neither output nor a plan that gets further, so a livelock ends too. A few seeds with a
backlog take minutes of CPU; [retention.md](retention.md) says why.

`tests/moments.rs` kills or pauses a node at every moment of a kind, one run for each, about 550 in all. With every
node 10 to 50 times slower, collectors read at most 1.02 times the bytes of a calm run; the test allows 1.25.

## Planted bugs

`crates/sim/plant-bugs` plants each in a copy of the tree, and tries seeds from 0 on. The first seed varies with
the code.

| Bug | Caught by | At seed |
|---|---|---|
| Gather one line too few behind | `at_most_once` | 0 |
| Gather one line too few ahead | `whole_and_sorted` | 0 |
| Keep a trace that an earlier window owns | `at_most_once` | 0 |
| Overwrite, instead of create if absent | `objects_never_change` | 3 |
| A planner that lost goes on from its own plan | `progress_after_faults` | 16 |
| A failed write of a page counts as done | `nothing_looks_damaged` | 37 |
| A reader skips a missing part | `always_a_prefix` | 2 |
| A failed pull counts as empty | `whole_and_sorted` | 68 |
| The next page of a pull starts a line late | `whole_and_sorted` | 3 |
| Fingerprints are trusted as IDs | `at_most_once` | 0 |
| A new planner adopts only the latest window | `nothing_looks_damaged` | 9 |
| One short copy of a stream halts the work | `no_needless_halt` | 373 |
| A late call is never hedged | `wait_is_bounded` | 2 |
| Every call is hedged after 50 ms | the overload test, with 1.30 times the bytes | 0 |

All 25, with those of time and retention, were caught at 656ea2e. On earlier code the sixth took 634 seeds and the twelfth
5,687, and `./test` runs only 500. Run 20,000 after a change to the
protocol.

## The reach in time and the horizon

Seeds from 1,000,000,000 on (`src/timed`) draw either reach or both, a horizon in time or lines, producers that keep the
reach or stray, uneven and idle streams, silences, backlogs, added streams, and outages after which producers retry.
Eleven more checkers judge each trace by when and where its spans entered. No node reads a wall clock, so a test with
real processes jumps those. Copies that lag are left out: they break a reach in time by its definition.

A seed takes about 0.14 s. Some 20,000 runs found five bugs. With a
reach of 5 s, the worst wait was 6.3 s with no fault and about 9 s with one. **Run more:** the rarest bug took 9,182 seeds.

| Planted bug | Caught by | At seed, less 10^9 |
|---|---|---|
| The reach runs from when a cut opened | `never_cut_short` | 1 |
| The look back runs from when a cut closed | `no_second_trace` | 3 |
| An outage does not start the reach anew | `strays_are_counted` | 150 |
| An open transaction is no outage | `never_cut_short` | 70 |
| A cut is made in the middle of a backlog | `never_cut_short` | 5 |
| Late spans are sought in all that is owned | `each_span_once_within_the_horizon` | 3 |
| A window with no error of its own has no part | `each_span_once_within_the_horizon` | 9 |
| The reach that is named is the least possible | `named_reach_covers` | 190 |

Seed 4,722's wait of 2.73 s is no stall. The planner's store fills, and the takeover takes 1.3 s. Then the one assembler
that can write makes about 90 parts, two at a time, as that seed cuts a shard for every 8 errors of 16 streams.

## Fuzzing

Four targets (see `fuzz/README.md`) ran for two minutes each under AddressSanitizer and a limit on allocations, and for
three and a half without: 1.6 million inputs of spans, 210,000 series of requests, 94,000 runs with a lying collector and
over 70,000 with a spoilt store. Mere random bytes would pass no seal or checksum, so three of the targets forge fields
of genuine messages and objects. These runs too predate the slices. What they found is in
[bugs.md](bugs.md).

## Wrong guesses

- *Faults would find a wrong answer.* None did. The first 100,000 seeds all passed, and all that later ones found was
  waiting. That took a wider draw, not more seeds: 64 collectors, and a copy that lags for good.
- *A checksum makes a plan safe to use.* It only shows that someone wrote it.
- *A block's turn cannot exceed its offset.* With a block size of one byte, empty blocks are closed too. Seed 395 caught
  this mistake in a fix before it was pushed.
- *Twice the bytes is a fair bound on overload.* In streams this small the seals are much of what is read, and hedging
  every call came to only 1.44.
