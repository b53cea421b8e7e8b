# An independent check of the fixes

The [saved lists of promises](../lab/checks/README.md) were held against the program from outside, without reading its source. Each list has every promise's verdict. No judge and no scenario was changed for these runs.

**The last full check was of 6d14224f. One scenario of 272 gave partial traces**, beside a deposed Kafka broker. No other lost a span that was owed, cut a trace short, doubled or missed one, left a mark out, crashed, or passed a budget.

That is bug 233. **08df3bb2 has its fix, and got only a short check**, of 28 runs. None gave a wrong answer, and one had the waits of bug 157.
`kafka-brokers` held twice with the seed that had failed twice, and with three fresh ones. Its longest wait with that seed rose to 151 s, from at most 97 s. Later commits were not checked.

| Commit | Check | Seed | Scenarios | Broke a promise | Faults | Traces | Most memory |
|---|---|---|---|---|---|---|---|
| 08df3bb2 | Streams, mostly faults of Kafka | 203392, 388317, 331071 | 12 runs of 7 | 0 | 249 | 52,000 | 65% |
| | Receivers | 3310711 | 4 | 1 | 56 | 13,000 | 70% |
| | Scripts on floods and refusals | | 12 | 0 | | | |
| 6d14224f | Receivers | 197762819 | All 127 | 18 | 801 | 499,000 | 76% |
| | Streams | 203392 | All 93 | 9 | 1,365 | 478,000 | 75% |
| | Scripts: real Collectors and SDKs, accidents, ports | | All 52 | 0 | | | |
| 2c014f4c | Receivers | 100745275 | 56 | 4 | 312 | 203,000 | 76% |
| | Streams | 388317 | All 93, but two gave no verdict | 8 | 1,355 | 486,000 | 76% |
| | Scripts, without those on ports | | 26 | 0 | | | |
| d832f1c2 | Receivers, mostly random faults | 254421030 | 45 | 13 | 509 | 141,000 | 74% |
| 4901011c | Receivers | 603394015 | All 127 | 14 | 795 | 500,000 | 75% |
| | Streams | 313771 | All 93 | 7 | 1,313 | 485,000 | 101% |
| | Scripts | | All 52, one at its second try | 0 | | | |

The judges found all 71 and 46 planted faults. The machine was very busy: a load of 44 to 291 on 32 cores at 6d14224f, and up to 450 before. It was far quieter at 08df3bb2. So a wait that is only seconds too long is unconfirmed. A wrong answer is not excused by that.

    lab/checks/streams/run target/release/etg kafka-brokers seed=203392
    lab/checks/receivers/run target/release/etg --seed 197762819 slow-nodes

## What broke at 6d14224f, worst first

| Promise | Scenario | What happened | Bug |
|---|---|---|---|
| S22, S56 | `kafka-brokers` | About 8 s after a broker had lost the controller, the producer's writes hung on all partitions for 8 to 15 s, and `etg` did not wait. 21 traces lacked spans, and 8 of them had no mark. Most of those spans were late records. A second run had 27, and one with no mark lacked acknowledged spans for good, with a lookback of 14 s. Two other seeds held, and so did two runs with no other kind of fault | 233 |
| R14, R15, R10, R28 | 13 in which receivers fail again and again | Whole traces waited for up to 333 s | 157 |
| S11 | `time-large` | Whole traces came about 60 s after the last fault, and over 90 s on a busier machine, where 55 s are allowed, behind traces of 18 MB on nodes of 64MiB. It did so in three runs of three, one of them at 4901011c | 35 |
| R13, S12 | `takeover-slow-bucket`, `timeout-burst`, `time-slow-bucket`, `time-slow-dense` | Waits of up to 16.2 s on a bucket of 100 ms, and 21.2 s at 2c014f4c | 70 |
| S61 | `huge-resource` | Other traces waited 11.6 s, and 10.4 s in three earlier runs | 95 |
| R14 | `overloaded` | Waits of 10 to 12 s, half a minute after an overload on a slow bucket | None. It held at 08df3bb2, on a quiet machine |
| R24 | `slow-nodes` | One status said `flowing` 6 s after a receiver began to stutter, and a trace took 27 s | None |
| S21 | `kafka-gap`, `kafka-gap-read` | 67 traces had `near_gap` long after the gap | 62 |
| S9, S43 | `slow-streams`, `never-comes` | Waits of 17.4 s and 12.6 s | No design can keep them |
| R19 | `calm-no-hold` | 5 traces had `not_awaited` | The judge's fault, below |

## What broke only at earlier commits

| Promise | Scenario | What happened | Since |
|---|---|---|---|
| S22 | `kafka-otlp` at 2c014f4c | An outage of 27 s before a store's first plan counted as 1 s. 5 traces were partial and had no mark, in one run of four | Bug 193, partly fixed. That seed held at 08df3bb2, which says little, as it had mostly held before |
| S13 | `time-many` at 4901011c | An assembler reached 101% of 64MiB, and 90% in a second run | Bug 201. That seed gave 80% and 81% at 2c014f4c |
| R19 | `restarts-in-outage`, `disk-chaos`, `chaos-bucket` | Hundreds of traces that began 20 to 40 s after a fault had `receiver_outage` | Bug 192. Not seen at 6d14224f, with a new seed |
| R19 | `ample-log` at d832f1c2 | One trace had `began_before_lookback` | Bug 62 |
| R22 | `retries-small-log` at 4901011c | A full log refused for 58 s before the status named the ways on | No number. Not seen with three new seeds |

## The reproductions of bugs 1 to 75

These scripts are older than the fixes, and are not part of the project. Of 117 at 4901011c, 101 no longer show their bug. 38 of them, mostly on readers and commands, were run again at 6d14224f, and none showed.

| Bug | What still showed at 4901011c |
|---|---|
| 1 (twice) | After a fault, a full `--log-size` stops the intake until an operator acts. That is bug 105 |
| 4 | A trace that grows for longer than the lookback is cut and marked (R50). The rest is in late records |
| 35, 36, 70, 75 | Waits of 11.3 s, 19.4 s, 11.5 s and 10.9 s |
| 59, 71 | Waits of 24 s, with marks. The first replaces a receiver at another address, so both are bug 71 |
| 62 | Whole traces from a slow clock have `delivered_late` |
| 74 | `etg show` of an absent trace took 6.3 s on a quiet store of 90 s, and at d832f1c2 12.9 s on one of 360 s. The page took 1.4 s and 1.6 s |
| 10, 22 | Nothing. They look too early, and hold with a longer wait |
| 25, 30 | They cannot stage their refusal any more. Their successors among the scripts held |

## Faults of the checks that are not mended

- Both judges are too narrow on `not_awaited`. With `--hold 0s`, a late consumer is learned to be silent, and the traces that lack it get that mark as documented (`calm-no-hold`, and `time-settings` at 2c014f4c).
- `retention-repairing` gives no verdict if retention has emptied the store before the last questions, as at 2c014f4c. In that run, `writes-refused` could not start its Kafka.

[The checks' README](../lab/checks/README.md#their-results-at-bfd119b) has the results before the fixes, and says what the checks leave out. The runs in between are in this file's history.
