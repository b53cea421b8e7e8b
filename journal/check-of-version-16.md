# The first checks of version 16

Three independent checks tried fcd142e4 for 40 to 60 minutes each, and four more tried the fixes for 15 to 30 minutes each. All ran the real programs, on 32 cores with a load of 30 to 235. So they say little about waits.

| Check | Finds | What held |
|---|---|---|
| The core, with a record of all requests | EN1, EN2 | 183,066 failing traces were whole, once and in order, through kills, pauses, cuts, errors of the bucket and the disk, and ten losses of power |
| Clients and connectors | CN1 to CN8 | 34,818 traces through three failing brokers, and 2,850 searches |
| The operator's tools | OT1 to OT8 | Thirty runs with random damage, restores, and 11 old stores |
| The fixes of the log, the shipped files, rules and redaction | FA1 to FA8, two of them regressions | A stopped log kept all its spans |
| The fixes of senders | FS1 to FS6, five of them regressions | Rolling updates of Collectors, also behind HAProxy and nginx |
| The fixes of files | FF1 to FF8, six of them regressions | 8,616 traces from a real Collector, through an upgrade and kills |
| The fixes of exporters, upgrades and the engine | FX1 to FX3, two of them regressions | 23,103 traces through four upgrades under load |

[The bugs](bugs/README.md) have each find. **Fifteen of the 25 finds in the fixes were regressions, and at least four of those lost data**, although each fix had a test and its script passed. Two fixes did nothing, or too little, for their own scripts (FA1, FA8).
The repairs of these finds have had no independent check of their own.

## The promises at fcd142e4

The numbers are those of the list of promises that the check was given. B1 to B5 are the brief's.

| Verdict | Promises |
|---|---|
| Broken by new finds | B1, B7, B10, F2, F3, F6, F22 and I10, all by EN1 and EN2 |
| Broken by known bugs | W10, N11, N12 |
| Held | B2 to B6, B8, B12, I1, I5, W2, W6, W7, W9, F4, F7, F8, M1, D1, D8, U1 |
| Held in part | B11, I3, I4, W1, F1, F5, M5, D4, D15 |
| Not checked | All others, among them those on real Collectors, a full log and the full rate |

## Tests that were changed

The checks of the fixes read the changed tests too, and found them as strict but for these.

- One test of an overdue Collector had become weaker, and one was deleted without an equal. Both belong to FS1 to FS6.
- Seed 881059 of the rotations no longer stands for its bug, and the test of a copy that is longer than its original has no successor.
- No test shows any more that an old web UI which goes on reporting holds an assembler back.
- The simulator's checker of links is looser, as CL2 demands.

The checker `other_marks_are_truthful` is looser since [KB12](bugs/kb12-lost-postings-beside-fast-clocks.md), which marks both of two histories that look alike. A second reading found the allowance as narrow as that case. Without it, the frozen scenarios `clock_ahead_marks_a_whole_trace_beside_damaged_tables` and `slow_clock_beside_damaged_tables` fail for a needless mark. The second had none at fcd142e4.
Nobody else has read the changes to `an_open_end_is_stated_truthfully`, to the tests of MK3 and of a Kafka follower's wait, or to two tests whose JSON records must now be broken within their braces.
`assemblers_that_cannot_hear_each_other_take_turns` passes without a fix, so SD4 is still open and needs another seed.

## Speed

```sh
etg-lab bench target-sale target-incident --seconds 16 --head-start 20s --patience 45s --seed 369636786
```

The first two rows are three alternating runs of release builds on 32 quiet cores, at 2M spans/s. Every answer was right.

| Build | Sale: longest wait at the backend | Marked of 7,953 | Incident: longest wait | Marked of 198,743 |
|---|---|---|---|---|
| fcd142e4 | 9.3, 8.4, 8.6 s | 0 | 9.4, 9.9, 9.5 s | 0 |
| c82b3535 | 27.5, 27.5, 27.9 s | 751 to 994 | 28.0, 28.4, 28.0 s | 1,758 to 2,015 |
| After 2bb78785, one run of a development build on another machine | 8.7 s | 0 | Not run | |

CPU and the bill were within the release's range or below it. The marks at c82b3535 were `receiver_outage`, without any failed request. That build still awaited a Collector that had been asked to reconnect (FS2), which is the likely cause. That was not traced, and the alternating runs are yet to be repeated.

## Leads

- With `--log-size` on a bucket, and with thousands of slots, a receiver's listings may outlast its 8 s.
- About 500,000 segments in a folder should take a node of 64MiB over its budget.
- A stand-in may not index a block again within one call.
- `etg repair` of many parts whose log is gone works in silence for minutes.
- Exporters never reload a client certificate, and `--retain` goes on deleting while the only collector is paused.
- Dividing a Kafka export into 64 shares took 200 s.
- A folder of files that is briefly unmounted halts the cluster.
- Four scripted tests miss their planted bugs, so `plant-bugs` fails: three that count requests for each trace, and that of CR8.
- The fresh seeds 2008071400051, 3008071400051, 538071400012, 2538071400012, 285071500039 and 5071500051 have untrue marks, also at fcd142e4. Seed 376081000087 stalls, which is new. None is traced.
