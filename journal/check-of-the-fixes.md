# An independent check of the fixes

The saved lists of promises were held against the program from outside, without reading its source. No judge and no scenario was changed.
The machine was busy (a load of 55 to 260 on 32 cores), so broken waits are unconfirmed. Wrong answers are not excused by that.

From bcf4e41 on, no scenario of receivers, streams or real Collectors lost an acknowledged span that was owed, doubled a trace, missed one, crashed or stalled for good.
Two causes still gave partial traces in them, both without any fault. The missing spans became late records.

| Run | Commit | Seed | Scenarios | Broke a promise | Faults | Traces | Most memory |
|---|---|---|---|---|---|---|---|
| Receivers | 40e29a3 | 821395884 | 106 | 22 | 647 | 462,000 | 79% |
| Receivers | bcf4e41 | 217239579 | 106 | 15 | 658 | 462,000 | 78% |
| Receivers, six of those 15 | d1a31cf | 217239579 | 6 | 3 | 53 | 19,000 | 72% |
| Receivers, mostly faults of receivers, disks and buckets | 96ab966 | 244131602 | 46 | 2 | 277 | 119,000 | 72% |
| Streams | fda7f0c | 834830 | 80 | 5 | 1,330 | 484,000 | 84% |
| Real Collectors | e25b569 | | 8 | 0 | 7 | 20,550 | |

Every scenario ran, and the judges found all 60 and 38 planted faults. No full run was made on a commit after bcf4e41.

    lab/checks/receivers/run target/release/etg --seed 217239579 reconfigure
    lab/checks/streams/run target/release/etg time-any seed=834830
    lab/checks/scripts/run target/release/etg collector/

Before the fixes, the same checks ran at bfd119b with fresh seeds. [Their README](../lab/checks/README.md#their-results-at-bfd119b) has those results.

## What is new, worst first

The first is now part of bug 85, the second is bug 87, and the known issues of bugs 37, 51, 62, 70 and 74 were corrected. The judges' faults that are named below are not mended yet.

1. **A shorter hold gives partial traces with no mark** (R20). After `etg reconfigure --hold 10s`, 15 to 26 traces in each of four runs came out with an open end and no mark, within about 15 s.
   Most lacked a callee that came 15 s after its timeout. We infer that ten traces expire before the first answer, and so excuse the peer. That is bug 85, but its known issue names only a peer that crashes or hangs.
2. **A hold that is not longer than the reach cuts a growing trace one reach after its first error** (R3, R50). The trace is marked. The documents say this only of `--hold 0s`.
   With `--reach-time 4s`, a job that makes a span each second had 5 of its 27 spans with a hold of 3 s or 4 s, and all 27 with 5 s. It is a remainder of bug 4, and still shows at 96ab966.
3. **The advice for bug 51 is not enough.** The reproduction of bug 36 took the assembler of a bare `etg up` to 97 MB of its 96 (R17, one run).
4. **Whole traces get needless marks** (R19), which the known issue of bug 62 does not mention. `reach_shortened` goes to traces that begin up to 0.6 s after `etg reconfigure` has returned.
   `began_before_lookback` goes to whole traces after a change of the lookback, and after a long stop of the intake.
5. **`etg verify` called right traces "misordered"** (S37), with `--lookback 0s` and a copy that came after the output. It did so at bfd119b too. This is bug 91, and its fix held:
   at 96ab966 the reduced case, the first seed, and two fresh seeds with faults, other settings and JSON all passed.

## Receivers at 40e29a3, seed 821395884

| Scenario | Promise | What happened | Verdict |
|---|---|---|---|
| `replies-lost-long` | R11, R12, R19, R20, R24 | 131 partial traces, of which 102 lost spans for good | Bug 12, before its fix. Held at bcf4e41 and 96ab966 |
| `receiver-loses-senders` | R20 | 36 traces lacked `receiver_outage` | Bug 27, before its partial fix. Held in both later runs |
| `outside-caller` | R21 | 132 traces waited on, up to 51 s, after their caller was learned | A defect, since fixed. Held in both later runs |
| `small-log` | R22 | 446 refusals before the status named the stop | A defect, since fixed. Not seen in both later runs |
| `disk-filled`, `past-lookback-folder`, `medium-log` | R19 | 4 traces that began 21 to 37 s after a fault had `receiver_outage` | Bug 58's remainder. Each held at d1a31cf or 96ab966 |
| `unwatched-receiver`, `chaos-bucket` | R15 | Waits a few seconds too long | See the next table |
| `takeover-slow-bucket` | R13, R24 | Up to 13.0 s | Bug 70 |
| `timeout-burst` | R13 | Up to 11.9 s | Bugs 70 and 76 |
| `overloaded` | R14 | About 1 s too long, 35 s after an overload | See the next table |
| `huge-job` | R10, R19 | A whole trace waited 55 s, and was marked | The wait is fixed. The mark is bug 86 |
| `reconfigure`, `reconfigure-chaos`, `all-at-once`, `disk-small`, `medium-log`, `older-than-lookback` | R19 | 14 traces that had lost their first spans also had `hold_expired` | The check's fault (A) |
| `reconfigure` | R19 | 4 whole traces had `reach_shortened` | New, 4 (B) |
| `ample-log` | R19 | A whole trace had `began_before_lookback` | New, 4 (C) |
| `older-than-lookback` | R19 | The same | The check's fault (C) |
| `bucket-loses-replies` | R20 | One trace lacked `receiver_outage` | The check's fault (D) |
| `odd-requests` | R39 | A trace of 5 MB was whole and had no mark | The promise is superseded (E) |
| `one-back-off` | R22 | 11 tries hung, and were put down to the healthy receiver | Probably the check's fault (F) |

## Receivers at bcf4e41, seed 217239579

The last column has the same seed at d1a31cf, and seed 244131602 at 96ab966. A dash means that it was not run.

| Scenario | Promise | What happened | Verdict | Later |
|---|---|---|---|---|
| `reconfigure` | R20 | 23 traces had an open end and no mark | New, 1 | 26; – |
| | R3, R19 | A reach of 12 s beside a hold of 10 s cut 6 growing traces, and marked about 28 whole ones `hold_expired` | New, 2 | 7 cut; – |
| | R19 | 10 whole traces had `began_before_lookback` | New, 4 | 7; – |
| `reconfigure-chaos` | R20 | 22 traces had an open end and no mark | New, 1 | 15; – |
| | R19 | 5 needless marks | New, 4 | 1, and 2 as in A; – |
| `ample-log` | R19 | As before | New, 4 (C) | –; – |
| `huge-job` | R19 | A whole trace had `too_large_to_hold` | Bug 86 | –; – |
| `everything-folder`, `medium-log`, `small-log`, `unwatched-receiver` | R19 | 12 traces had `receiver_outage` long after the fault | Bug 58's remainder, since fixed | Each held in one of the two |
| `unwatched-receiver` | R15 | 3.4 s too long | A defect, since fixed | Held; – |
| `chaos-bucket` | R15 | Up to 21 s too long, among overlapping faults | Unconfirmed, and much smaller since | The samples were under 0.1 s too long; held |
| `takeover-slow-bucket` | R13, R24 | Up to 14.9 s | Bug 70 | –; R13, 10.9 s |
| `timeout-burst` | R13, R24 | Up to 11.9 s | Bugs 70 and 76 | –; – |
| `overloaded` | R10, R14 | Up to 2.3 s too long among the samples, while a backlog was worked off on a slow bucket. No wait passed 35 s | Unconfirmed | –; held |
| `disk-small` | R19 | 3 traces, as before | The check's fault (A) | –; – |
| `odd-requests` | R39 | As before | Superseded (E) | –; – |
| `one-back-off` | R22 | 13 tries, as before | Probably the check's fault (F) | –; 12 tries |

At 96ab966, only `takeover-slow-bucket` and `one-back-off` broke a promise.

## Is the judge wrong?

| | The claim | By the promise's wording |
|---|---|---|
| A | `hold_expired` is right if the dropped spans leave a replied call without its server span | **Agreed.** Spans were "still expected". Each of the 17 traces that we looked into has a span whose only child is absent. The judge should allow that shape alone, and not any trace that lacks a span. Such a trace waits 60 s for a span that cannot come |
| B | `reach_shortened` needs a margin of 1.5 s | **Not agreed.** The cause is a change "while it was under way", and the guarantees say that no other trace is marked. The judge already allows the whole time of the command. These traces began 0.03 to 0.6 s after it returned. It is harmless, but it is the program's |
| C | `began_before_lookback` needs no absent span | **Agreed for `older-than-lookback`**: the trace did begin before the lookback, and the program cannot know that nothing is missing. **Not for `ample-log`**: most of that time was an outage, which uses up no lookback (R11). The mark fits only the cause as it was reworded later |
| D | A request that hung after the trace's reach had passed needs no mark | **Agreed.** The trace was no longer under way: its reach ended at 168.8 s, and the request was first sent at 181.6 s |
| E | The rule for R39 is out of date | **Agreed in substance.** The judge follows R39 to the letter, but R39 describes the cap that R50 forbids, and the trace is whole. Record R39 as superseded, and demand all 6,001 spans and no mark |
| F | (Ours) The hung tries of `one-back-off` were the paused receiver's | The check names the receiver that a sender dialled last, and its balancer chooses anew for each connection. At bcf4e41, the tries that hung began while the paused one was still listed, and the healthy one answered 63 others in about 10 ms at most |

The R22 of `small-log` was no fault of the judge. It went away with a change to the program.

## Streams at fda7f0c, seed 834830

| Scenario | Promise | What happened | Verdict |
|---|---|---|---|
| `time-any` | S37 | `etg verify` called 19 right traces misordered | New, 5: bug 91, since fixed |
| `time-slow-bucket`, `time-slow-dense` | S12 | Up to 17.6 s and 16.7 s, on a bucket of 100 ms | Bug 70, before the last changes to takeovers. That is more than its 10 to 12 s, and was not run again |
| `slow-streams` | S9 | 18.9 s | No design can keep it |
| `never-comes` | S43 | 48 traces waited about 12 s | No design can keep it |
| | S21 | 180 later traces had no mark | The check's fault: the peer had been learned to be silent, and the traces have every span that was written. It is the rule behind bug 85 |

## Real Collectors at e25b569

All eight cases held: calm, a rolling restart, a pause, and stops of 5 s and 60 s by SIGTERM and SIGKILL. Every trace was whole, once and in time.

## The reproductions of the bugs, at e25b569

Of 119 cases, 104 no longer show their bug and 15 do. None failed to run.

| Bug | What still shows | Verdict |
|---|---|---|
| 27 | A partial trace with no mark, with one sender | Its known issue |
| 36 | Waits of 76 s, and an assembler at 97 MB of 96 | The wait is its known issue. The memory is new, 3 |
| 51 (two cases) | 71 MiB, 79 MB and 82 MB, of 64 MiB | Open |
| 42 (two cases) | No output for 60 s | Open |
| 35 | Waits of 17 s | Its known issue |
| 71 | Waits of 24 s, and all traces marked | Open |
| 70 | 11.0 s | Its known issue |
| 62 | 10 whole traces had `delivered_late` | Its known issue |
| 37 | 82,080 names a day, with `--retain-size 1MB` | That is 30 million a year. Its known issue says "at most a few million" |
| 74 | 0.7 and 1.9 hours for each day of a store, extrapolated from 90 s at 20 ms a request | Its known issue says "up to 25 minutes" |
| 75 | A wait of 11.6 s, and of 10.7 s at 96ab966 | Unconfirmed. The page kept up, so bug 75 itself is gone. In the second run the wait came only in the last 30 s, and may be bug 35 |
| 22 | "200 of 200 traces were output without a span" | The script's fault. None had been output yet: it looks 35 s after the return, and 55 s are allowed. A copy that looks after 45 s finds all whole |
| 10 | "150 of 150 are not output" | The script's fault. It waits 40 s. A copy that waits 80 s finds all 150 |
