# Changing the settings of a running cluster

## The problem

The reach, the lookback and the error rules were fixed in a store's manifest. The runbook's answer to late spans was
"start a new store", which either skips records or outputs traces twice, and splits the history in two. Holding traces
added two more settings, the hold and the silent peers, whose right values an operator learns only from live traffic.

## How a change reaches the planner

| Option | Judgement |
|---|---|
| Restart the nodes with new flags | During a rolling restart, leaders with old and new flags take turns, and an old file on one machine undoes the change. |
| A call to the leader | It needs a running cluster and its keys, and the request is lost if the leader dies before its next plan. |
| Replace the manifest | Two operators overwrite each other, and it breaks the rule that the output depends only on objects that never change. |
| **A log of requests in the store** | Chosen. It needs only "create if absent", works with no cluster running, and remembers what the store has had. |

The leader asks for the next entry once a second. That is one `HEAD` request, beside the several writes a second of a busy
cluster. The log has no say in the output: each plan records the settings in force, and only plans are read by assemblers.

## What happens at the change

`core/src/revision.rs` states the invariants. The choices behind them follow.

**Rules belong to blocks.** The alternative was to judge the lookback again under the new rules. A window would then find
an "earlier error" that no window had owned, and make late records for a trace that was never output. Since the plans
list each block's error spans once, a change of rules needs nothing from the window rule. The planner does not wait for
requests under the old rules to finish either, as those cover only cuts from before the change.

**The larger of both, until the old has passed.** Switching at once cuts short the traces in flight. Draining, which means
owning everything up to the change before going on, stops the output for a reach and still leaves the traces that straddle
the change. A larger reach or lookback keeps the promise of a smaller one, so the planner uses the larger of both, and
gives up each part by itself. Otherwise a change of the reach from 6 s to 3 s would wait for the lookback's 5 minutes.

The old reach is needed until windows *own* what entered a reach after the change, which is two reaches later. With a
lookback, one is enough, because the lookback already makes those windows read far enough back.

**In lines, "before the change" is found by time.** The furthest position that is indexed at the change is too low if
there is a backlog, which was written under the old reach. So the position is taken once a cut from after the change has
been indexed.

**Early output had the reach built in.** A window recognised the traces that an earlier one had output early by
`early.start` plus the reach. After the reach has grown, that takes in errors which the earlier window never saw, and such
a trace is lost altogether. Plans now record the position itself.

**A lookback that grows must not claim its full length.** For a while it reaches back only to what was not released yet,
so the mark `began_before_lookback` goes by that shorter length.

**Lines and time do not mix.** With both measures, producers promise both, and either one proves a trace whole. To bridge
a change from one to the other, windows would have to wait for both and read back by both, which is a second set of
arithmetic for a rare event. The command refuses it.

**Readers go by the plan.** Marking errors by all rules that the store has ever had would be simpler, but a rule that was
removed for being noisy would go on deciding how failures are grouped. A plan therefore lists a removed rule only for as
long as its window reads blocks that were indexed under it. The index of `etg query` keeps its own copy of those lists.

## How it was checked

The planner's model (`cargo test -p etg-core --test planner reconfiguring`) makes up to four random changes in each world,
among restarts and answers in any order. Each trace is held to the settings under which it began. It passed 150,000 worlds
in lines and as many in time, and the test suite runs 2,000 of each. It finds these planted bugs:

| Planted bug | Worlds until it failed |
|---|---|
| A smaller setting applies at once | under 25 |
| The old reach, or the old lookback, is given up at the next window | under 15 |
| The old lookback is given up with the old reach | 34 in one measure, 671 in the other |
| The reach is left to the lookback after half the time, or when there is no lookback | 30 and 68 |
| The position of the change is taken at once | 58 |
| Early output goes by the present reach | 180 |

**A wrong guess.** Early output was at first suspended while streams were read unevenly after a change. No world failed
without that. It turned out to matter only for traces that break both the old and the new reach, and was removed.

The simulator does not change settings yet. The tests in `crates/etg/tests/program/reconfigure.rs` run the real program
under traffic, kill its leader during changes, and change the rules under a held trace.
