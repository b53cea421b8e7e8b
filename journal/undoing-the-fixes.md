# Undoing the fixes

**Problem.** A test that failed without its fix can cease to, as later fixes change the timing or cover the same case. It then guards nothing.

`crates/sim/plant-bugs` compiles over 540 wrong expressions into one copy of the program, switches them on one at a time, and demands that the tests which each names fail, and pass
without it. Those of `crates/sim/undone-fixes.sh` each undo a fix, and begin with its bug's number. They also run unit tests, real processes, real brokers and the Helm chart. A bug is switched
off at its decisive expression, so this is not a revert of its commits.

    crates/sim/plant-bugs                                # all of them
    crates/sim/plant-bugs 33-expired-records-are-not-read

All of them take about half an hour with `JOBS=8` on a busy machine.

## The fixes of lost data

Each of bugs 1 to 34, and of the later fixes of lost data, has a test that fails when it is undone, but for [what survives](#what-survives). `undone-fixes.sh` has most of them, and the fixes of
wrong answers from 54 on. The fix of 106 is also that of 102. These are in `planted-bugs.sh`:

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
| 58 | `backlog-is-marked-by-its-logical-time` |
| 62 | `long-error-counts-as-late`, `root-proves-no-clock-wrong`, `held-traces-mark-their-window`, `a-stop-uses-up-the-lookback` |
| 64 | `skipped-snapshots-are-forgotten` |
| 69 | `nothing-is-learned` |
| 85 | `nothing-is-sampled`, `sample-is-not-held`, `excuse-needs-no-confirming`, `one-answer-is-not-stored`, `no-example-is-taken` |
| 100 | `absence-allows-no-backoff` |
| 103 | `retries-meet-no-second-fault`, `total-outage-is-not-dated-back`, `second-outage-of-a-topic-is-not-dated-back` |
| 111, 112, 113 | `unwatched-time-is-no-outage`, `any-process-is-a-replacement`, `failing-receiver-is-not-absent` |
| 163, 191 | `stranded-senders-use-up-the-lookback`, `one-request-relieves-for-good`, `refusals-are-not-awaited` |
| 236 | `records-go-with-their-plans` |
| 250, 251 | `only-excused-ends-are-remembered`, `large-late-records-teach-nothing`, `late-groups-teach-nothing` |
| 340 | `a-part-stores-no-answers`, `a-leader-recalls-no-answers`, `a-revocation-is-no-news` |
| 341, 342 | `late-answers-are-not-recorded`, `only-a-message-is-named` |

No bug is planted for 68, which is in the documents, or for many fixes of waits, memory and security. Where a fix has many parts, as those of 44, 62 and 190 do, not every part is undone.

## What was run

| Commit | Planted bugs |
|---|---|
| 46e92289 | All 349 of that time. For 22 of them, a test that they named passed |
| 7bd294ec and just before | Those 22 again, and the 70 that were added |
| b5b42db0 | All of the scripts and the frozen scenarios, and most unit tests |
| 8fdb94a7, or its changes just before | Those with real processes in the code for lost plans |
| 8fdb94a7 to e5d33358 | Those that were added or changed since, but for the two in `run_queue.rs` as they are now |
| f5d7e01a with the changes of 0c32b493 and 6c2668c2 | All 546 in one run, with 735 verdicts. For 9 of them, a test that they named passed |
| a114ceda and e4af47f6 | Seven of those 9, mended, with the simulator. An eighth, with real processes, was mended and run on the code of the row above |

So the one full run was not on the last commit. It lacked 632dfe1f, abb2898a and fd5dce72, for whose fixes no bug is planted. All planted bugs still apply at a114ceda.

## What had survived

Most often a later fix covered the same case. The planted bug then got a new test, and the old script a bug that it still catches, which may break both mechanisms at once.

| Bug | Why | What was done |
|---|---|---|
| 7 | The fix of 6 keeps an old budget for a minute, and the test was shorter | A new test runs for two minutes |
| 13 | Its frozen scenario and its script now pass without the fix | A new unit test of overlapping outages |
| 26 | Its scripts' outages fail requests, which a later fix treats apart | A new script with a stall |
| 27, 106 | Each fix has two parts, of which only one had been undone | Both are undone |
| 85 | The late span that a script looks for came after its lookback | The script has a longer one |
| 26, 28, 193 | Since the fix of 170, collectors see the same outage | Unit tests of the cuts, the clock and the watch |
| 44 | A table that names the old blocks still gave the right traces | A new test demands that it is deleted |
| 46, 62, 85, 105 | Their scripts no longer got to the case | New scripts, and a unit test |
| 190 | The simulated operator looks for damage every 15 s, before the leader has to notice it | Two scripts in between those times, and a test of the appender |
| 33, 190, 230 | A later fix covers the same case: records are read without their plans, reports are read at each choice of a slot, slots are claimed, and the grace of strangers shrinks | The planted bug undoes both. So do three others that rest on the fix of 33 |
| 193, 234, and two more | The planted bug looked for its test in the wrong suite, or a newer test had a name like that of its own | It names the right test |
| 85 | The examples of rare spans find what four planted bugs make the sample miss | They turn the examples off too |
| 234, and the search of the lookback | The code had moved, so two planted bugs changed nothing that their scripts need | They are planted where it is now |
| 236 | Its frozen scenario now passes without the fix | Its script is named instead |
| 260, 261 | Their tests ended at the planner, so nothing showed that the status says what it has found | Two tests of the verdict |
| 340 | The fix of 237 makes a plan soon after a revocation too | The planted bug undoes both |
| 290 | Its test's request was refused without the fence too | A test that stops the command before it records the gap |

## What survives

`171-wall-clocks-measure-an-interruption` passes `everything_is_restarted_with_a_clock_that_is_behind`, which it failed at beea26c6. Why was not traced. Its other script still fails, so the fix is
guarded, but a full run ends with a failure.

The search for a test of `44-no-rewind-saves-traces` found a further case of [bug 44](bugs/44-lost-plan.md): parts that are damaged behind intact headers.

No script of late spans fails any longer with `released-blocks-are-wanted-again`, so only a unit test guards that.

The frozen `span_is_doubled_after_a_part_is_given_up` now passes without the fix of 102. Two other tests fail without it.
