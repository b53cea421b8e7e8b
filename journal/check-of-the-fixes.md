# An independent check of the fixes

The [saved lists of promises](../lab/checks/README.md) were held against the program from outside, without reading its source. No judge and no scenario was changed for these runs.

At 4901011c, no scenario lost a span that was owed, cut a trace short, doubled or missed one, left a mark out, or crashed.
The machine was very busy (a load of 43 to 420 on 32 cores), so waits that are only seconds too long are unconfirmed. Wrong answers are not excused by that.

| Run | Commit | Seed | Scenarios | Broke a promise | Faults | Traces |
|---|---|---|---|---|---|---|
| Receivers | 4901011c | 603394015 | All 127 | 14 | 795 | 500,000 |
| Streams | 4901011c | 313771 | All 93 | 7 | 1,313 | 485,000 |
| Scripts | 4901011c | | All 52 | 0 | | |

| Promise | Scenario | What happened | Bug |
|---|---|---|---|
| S13 | `time-many` | An assembler reached 67.4 MB of 67.1, in one run of three | New |
| R50 | The reproduction of bug 4 | A trace that grows for longer than the lookback is cut and marked. The rest is in late records | What is left of 4 |
| R14, R15, and with them R10 and R28 | Nine with faults of receivers in quick succession | Whole traces waited for up to 327 s | 157 |
| R22 | `retries-small-log` | A full log refused for 58 s before the status named the ways on | New |
| R19 | `restarts-in-outage`, `disk-chaos` | 157 traces that began 20 to 34 s after a fault had `receiver_outage` | New |
| S21 | `kafka-gap` | 26 traces had `near_gap`, although their errors came 50 to 67 s after the gap was accepted | New |
| R13, S12 | `takeover-slow-bucket`, `timeout-burst`, `time-slow-bucket`, `time-slow-dense` | Waits of up to 14.5 s on a bucket of 100 ms | 70 |
| S61 | `huge-resource` | Other traces waited up to 10.4 s | 95 |
| S9, S43 | `slow-streams`, `never-comes` | Waits of 13.7 s and 12.7 s | No design can keep them |

    lab/checks/receivers/run target/release/etg --seed 603394015 restarts-in-outage
    lab/checks/streams/run target/release/etg time-many seed=313771

[The checks' README](../lab/checks/README.md#their-results-at-bfd119b) has the results before the fixes, and says what they leave out. The runs in between are in this file's history.
