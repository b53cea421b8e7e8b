# An independent check of the fixes

The [saved lists of promises](../lab/checks/README.md) were held against the program from outside, without reading its source. Each list has every promise's verdict.
No limit, timing, workload or seed was changed. Scenarios were added, and [four faults of the checks](../lab/checks/REVIEW.md#changes-for-the-last-check) were mended.

**The last full check was of 8fdb94a7. It found one wrong answer that could be fixed:** a new error rule missed traces (bug 241). Two other scenarios lose data where
[no design can help](../docs/guarantees.md#what-no-design-can-fix). No other lost a span that was owed, cut a trace short, doubled or missed one, left a mark out, crashed, or passed a budget.

**fd94719b has the fix of bug 241, and got only a short check**, in which no answer was wrong.

**eded8c1f has the last fixes, and got a short check too**, on a busy machine. They include the seed of `all-at-once` that had shown bug 234, and it held. Three broke a promise. Two of those were `deleted_end.py reports=deleted` and `full_backlog.py hello=1`, as below.
In `kafka-gap seed=683734`, traces waited up to 36 s after two restarts that were taken for one outage (S11), and 137 whole ones were marked, at least some with `near_gap` (S21). That is [bug 320](bugs/320-backlog-after-an-overload.md).

| Commit | Check | Seed | Scenarios | Broke a promise | Faults | Traces | Most memory |
|---|---|---|---|---|---|---|---|
| fd94719b | Receivers | 540929938 | 7 | 3 | 122 | 22,000 | 72% |
| | Streams: changes of settings, faults of Kafka | 149043 | 8 | 0 | 100 | 41,000 | 65% |
| | Scripts on floods and refusals | | 8 | 1 | | | |
| 8fdb94a7 | Receivers | 109076095 | All 127 | 17 | 801 | 501,000 | 76% |
| | Streams | 173817 | All 107, but one was void | 8 | 1,357 | 429,000 | 78% |
| | Scripts: real Collectors and SDKs, accidents, ports | | All 65 | 2 | | | |
| cf330bfb | The scenarios of bugs 190, 193, 230, 250 and 251, and others | 517498264, 473595 | 25 | 8 | 11 | 18,000 | 74% |
| 46e92289 | Receivers | 384967507, 839538451 | 125 | 17 | 800 | 493,000 | 77% |
| | Streams | 938405, 644329 | 61, but one gave no verdict | 1 | 1,147 | 349,000 | 79% |
| | Scripts | | 36 | 0 | | | |
| | New scenarios, each at its first run | | 26 | 15 | | | |

The judges found all 74 and 52 planted faults. The machine was very busy: a load of 42 to 288 on 32 cores at 8fdb94a7, and of 33 to 134 before. So a wait that is only seconds too long is unconfirmed. A wrong answer is not excused by that.

    lab/checks/streams/run target/release/etg rule-while-paused
    lab/checks/receivers/run target/release/etg --seed 109076095 close-calls

## What broke at 8fdb94a7, worst first

| Promise | Scenario | What happened | Bug |
|---|---|---|---|
| S29 | `rule-while-paused`, `rule-while-paused-time` | A rule was added while the only assembler was paused. 30 of 100 traces that failed by it afterwards were never output | 241. Both held at fd94719b |
| S22 | `first-start-all-lost` | The stream was away at a first start, no plan could be stored, and every node was lost. All 40 traces were partial and unmarked | 193, where no design can help |
| R45 | `deleted_end.py reports=deleted` | 4 unplanned segments were deleted with the reports. The cluster halted, `etg accept-gap` found nothing to give up, and the work went on without them | 190, where no design can help |
| X18 | `full_backlog.py hello=1` | Behind 3,800 stalled TLS handshakes, senders waited 27 s, which was the whole flood. All traces were whole and marked | The cost of 230 |
| R14, R15, R10, R28 | 13 in which receivers fail again and again | Whole traces waited for up to 289 s | 157 |
| R22 | `retries-small-log` | The log filled 26 s after a fault, and refused for 17 s before the status named the ways on | 105 |
| R13, S12 | `takeover-slow-bucket`, `timeout-burst`, `time-slow-bucket`, `time-slow-dense` | Waits of up to 17.3 s on a bucket of 100 ms | 70 |
| S61 | `huge-resource` | Other traces waited 10.3 s | 95 |
| R19 | `ample-log` | 3 traces had `began_before_lookback` after a stop of the intake | 62 |
| R19 | `close-calls` | 3 whole traces had `receiver_outage` after all nodes were paused for 1.9 s, for the third time in 25 s | None |
| S9, S43 | `slow-streams`, `never-comes` | Waits of 19.2 s and 12.6 s | No design can keep them |

The void run was `kafka-transactions-otlp`. One of the check's own producers had died, so traces lacked spans that were never written. With that mended, the same seed held. It also held at 46e92289 and fd94719b.

At fd94719b, the same waits came in two scenarios (157) and behind the handshakes. In `overloaded`, 26 traces waited up to 11 s, half a minute after an overload, as at 6d14224f. That has no number.

## What broke at 46e92289, and held at 8fdb94a7

| Promise | Scenario | What happened | Bug |
|---|---|---|---|
| S21, R19 | The five `late-*` of streams, `calm-no-hold` | Spans that had come only as late records taught nothing. 10 of 10 later traces were partial and unmarked, with no fault. Earlier checks had taken a sign of this for the judges' fault | 250, 251 |
| R1, R45 | `deleted_end.py`, five cases | A slot's deleted end went unreported for a minute, or further requests were acknowledged and never output | 190 |
| S22 | `first-start-unstored` | All 40 traces were partial and unmarked | 193 |
| R11 | `full_backlog.py` | 79 of 152 traces were partial and unmarked | 230 |
| S1 | `lines-settings` | 7 traces that failed by a new rule were never output. It held by chance with the next seed | 241 |
| R19 | `retries-chaos-bucket` | 303 whole traces had `receiver_outage`, up to 46 s after the fault, as leaders changed | 240 |
| R20 | `all-at-once` | The hold was shortened while all nodes were down. 4 held traces then had `hold_expired`, but not `receiver_outage`. The later runs had other seeds | 234 |
| R23 | `chaos-bucket` | A receiver was still ready 2.6 s after the bucket was paused. It had itself been paused for 2.2 s of those | None |

`time-trim-tables` gave no verdict there, as the waits after its faults left no time to trim. `time-large` held with the seed that had always failed, once the check's own reader was mended.

## The reproductions of bugs 1 to 75

These scripts are older than the fixes, and are not part of the project. Of 117 at 4901011c, 101 no longer showed their bug. The 13 for bugs 7, 10, 44, 51, 62, 70, 71 and 74 were run again at 8fdb94a7.

| Bug | What still showed | At |
|---|---|---|
| 62 | Whole traces from a slow clock have `delivered_late` | 8fdb94a7 |
| 70, 71 | Waits of over 10 s, and of 24 s with marks | 8fdb94a7 |
| 74 | `etg show` of an absent trace took 6.1 s. Its entry traces that to the script's proxy | 8fdb94a7 |
| 10 | Nothing. One of three looks too early, and holds with a longer wait | 8fdb94a7 |
| 1 (twice) | After a fault, a full `--log-size` stops the intake until an operator acts. That is bug 105 | 4901011c |
| 4 | A trace that grows for longer than the lookback is cut and marked (R50). The rest is in late records | 4901011c |
| 35, 36, 75, 59 | Waits of 11.3 s, 19.4 s and 10.9 s. The last replaces a receiver at another address, which is bug 71 | 4901011c |
| 22, 25, 30 | Nothing. The first looks too early. The others cannot stage their refusal any more, and their successors among the scripts held | 4901011c |

[The checks' README](../lab/checks/README.md#their-results-at-bfd119b) has the results before the fixes, and says what the checks leave out. The runs in between are in this file's history.
