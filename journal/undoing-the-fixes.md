# Undoing the fixes

**Problem.** A test that failed without its fix can cease to, as later fixes change the timing or cover the same case. It then guards nothing.

`crates/sim/plant-bugs` compiles over 300 wrong expressions into one copy of the program, switches them on one at a time, and demands that the tests which each names fail, and pass
without it. Those of `crates/sim/undone-fixes.sh` each undo a fix, and begin with its bug's number. They also run unit tests, real processes and real brokers. A bug is switched
off at its decisive expression, so this is not a revert of its commits.

    crates/sim/plant-bugs                                # all of them
    crates/sim/plant-bugs 33-expired-records-are-not-read

## The fixes of lost data

All were run on 7aeaa35f. Those that had survived, and those of later fixes, were run again up to fc3ff5f2. Each of bugs 1 to 34, and of the later ones below, has a test that fails when it is undone.
`undone-fixes.sh` has 1 to 3, 5 to 10, 12 to 22, 24, 25, 27, 30 to 34, 44 to 46, 50, 86, 87, 92 and 106, whose fix is also that of 102. These are in `planted-bugs.sh`:

| Bug | Undone by |
|---|---|
| 1 | `backlog-is-charged-to-the-lookback`, `full-log-is-not-pinned` |
| 4 | `hold-runs-from-the-error`, `large-trace-is-not-held`, `late-spans-renew-nothing` |
| 11 | `probe-writes-no-segment` |
| 22 | `senders-never-back-off` |
| 23 | `entry-awaits-no-parent` |
| 26, 104 | `short-outage-is-ignored`, `failed-requests-are-a-stall`, `short-pause-counts`, `stall-is-ignored` |
| 28 | `open-outage-is-not-inherited` |
| 29 | `early-start-marks-nothing` |
| 30 | `hung-request-is-no-fault`, `interruption-marks-nothing` |
| 85 | `nothing-is-sampled`, `sample-is-not-held`, `excuse-needs-no-confirming`, `one-answer-is-not-stored` |
| 100 | `absence-allows-no-backoff` |
| 103 | `retries-meet-no-second-fault`, `total-outage-is-not-dated-back`, `second-outage-of-a-topic-is-not-dated-back` |
| 111, 112, 113 | `unwatched-time-is-no-outage`, `any-process-is-a-replacement`, `failing-receiver-is-not-absent` |

Fixes that came after fc3ff5f2 were not undone in this way, nor were the fixes from 130 to 149. Their entries name their tests.

These had survived at first.

| Bug | Why | What was done |
|---|---|---|
| 7 | The fix of 6 keeps an old budget for a minute, and the test was shorter | A new test runs for two minutes |
| 13 | Its frozen scenario and its script now pass without the fix | A new unit test of overlapping outages |
| 26 | Its scripts' outages fail requests, which a later fix treats apart | A new script with a stall |
| 27, 106 | Each fix has two parts, of which only one had been undone | Both are undone |
| 85 | The late span that a script looks for came after its lookback | The script has a longer one |

## What survives

So `plant-bugs` does not pass at present. For each of these seven, the test that it names passes with the bug too. No other test was searched for, except among the planner's unit tests for the last two.

| Planted bug | What it would cost |
|---|---|
| `46-takeover-needs-every-part` | A takeover waits for a damaged part that has no records |
| `chance-spans-are-kept` | Spans that only share a fingerprint with a wanted trace are not passed over at once |
| `hedges-have-no-budget` | More hedged calls |
| `old-lookback-is-forgotten` | Needless marks after the lookback was changed twice |
| `snapshots-are-written-again` | Room in the store |
| `silence-is-not-saved` | A longer wait after a change of the leader |
| `tight-log-is-trimmed-at-leisure` | A small log fills sooner |
