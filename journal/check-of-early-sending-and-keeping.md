# A check of early sending and keeping

An independent check held ce759fd7 against [what is promised of `--early`, `etg keep` and `--follow-links`](../lab/checks/PROMISES-features.md), from V26 on. It also ran most of `lab/checks/run`, which that code had never met.
The machine had 32 cores and a load average of 75 to 155. So a long wait counts as a fault here only if the release 436a3c48 kept the limit in the same case at the same time, or the status named its cause.

## Findings

| | What | Shown by | With 436a3c48 |
|---|---|---|---|
| FE15 | A stream's only file that is away for a while is no outage, so producers' retries are not awaited. At a first start, 40 of 40 traces were partial without a mark. Later they are partial and marked, or the cluster halts. With the whole folder away, it waits | `first-start-late`, `producer-rests-file`, `away=file` | Held |
| FE13 | With a reach in lines, plain files are skipped in silence. The open file's new times are distrusted only while it is younger than the live file, so one more rotation makes unread files look old | `put_back.py` | No rotation |
| FE11 | A request to keep a trace is confirmed and never met, if it comes between the leader's last listing and the arrival of the last plan | `keep_races.py` | No keeping |
| FE12 | The same, if the first try of an earlier ring lands late and puts the old number back on the bell. The leader never lists without a ring | `keep_races.py` | No keeping |
| FE14 | Whole traces wait for the hold, and some are then marked, as a follow-up is expected. In `time-split`, 295 of 4,498 were marked. In `old-copies`, traces of one span waited 61 s under `flowing`. With real Collectors and no fault, one of 610 did | Over twenty cases | No such waits in the seven that were compared |
| FE16 | Copies on several machines halt with "has rotated", while a file is empty in the first folder and has lines in another | CO17, NF3 | Held |
| FE17 | All traces wait up to 20 s for "a sender whose spans arrive later than usual", with no fault. The status said so in eight of nine scenarios whose waits were some seconds too long | Any scenario of receivers | Has no such rule |
| FE18 | On a bucket of 100 ms with nodes of 64MiB, the cluster falls further behind with each single fault, and traces waited 66, 105 and 69 s | `time-slow-bucket` | 8.8 and 9.2 s |
| FE19 | With retention, a new page's groups count fewer traces than the store has: 253 for 257, and 306 for 308 | `page-retention` | Held |

FE11 and FE12 [are fixed](keeping-by-id.md#two-races). So is FE19: saving a segment that had begun to expire carried out the removals of expired rows, which the counts then lost twice.

FE15 and a part of FE18 [are fixed](bugs/fe15-away-file-and-cancelled-look.md). FE18's plans show that indexing lags, from a collector's restart on. FE11 to FE13 came from reading the code, and each passes without its trigger. `etg show` named FE14's cause in `time-split`. Elsewhere that cause is inferred from waits that are just a hold long.

**Wrong guesses.** One copy of an old request does not set off FE17, and its trigger was not isolated. The check's senders name no SDK, and send copies through each other's connections, which real ones do not. So the rule may work as documented, and the check be at fault.
In `planner/src/overdue.rs`, a Collector counts as stuck only while it has been unheard for 12 to 20 s, on a clock that can jump. But a pause of all collectors across that time left every trace whole (`steady.py second=stall`).
Two more doubts there were not tried: only the last gap between a Collector's requests counts, and beyond 16,384 addresses new Collectors are not followed.

## What held

Three machines share a bucket. They are killed, paused, cut off from each other or the bucket, drained, or all killed at once. Exporters are killed and paused while the backend refuses.
Every span is recorded, and compared with the store and with each arrival at the backend. The recorded traffic is under 1,000 spans a second. Two cases add 30,000 through real Collectors and HAProxy, on a bucket that spoils one request in 50.

| Script | Runs with faults | In each | Longest waits without a fault |
|---|---|---|---|
| `early.py` | 5 | About 650 traces that pause, grow, lose their root or have 3,000 spans | 8.0 s when quiet, and 16.9 s between pieces |
| `keep.py` | 11, of which 3 failed | About 300 failing traces, and 900 to 1,300 that were kept by ID, on the page, by a condition or by a link | 4.9 s after a request, and 1.2 s after a link |

Three of five runs with Collectors failed: 4 traces were never output, and 4 were kept without a request. One log was lost. In the other two, all four such traces could only have been asked for by `--where --since`, and began within 1.2 s after a machine was paused or cut off.
The script took a Collector's acknowledgement for a span's entry, which is wrong just then. Their times of entry were not looked up. It now asks by a condition, and judges the IDs that the command names, only with direct senders. That change has had no second reading, and the case has not run since.
In all other runs no span was missing, changed or needlessly doubled. Without `--early` and without `--follow-links`, the scripts named 118 late traces and 460 that were never output.

The first two runs of `keep.py` without faults broke the 15 s, with up to 93 s. Their writes to the bucket took over 8 s, as the check's own readers shared the slow proxy that makes its faults. They now bypass it.

## `--early` through a wait of 120 s

`early_wait.py` stops one of two receivers under `--sender-retry 120s`, with a fifth of the traces failing, two assemblers and a store in memory. These are single runs, and give the probes' longest waits at the backend. In `etg cat` they took 127 to 147 s.

| Spans a second | Each assembler | Just before the fault | While all wait | Once releases begin |
|---|---|---|---|---|
| 10,000 | 512 MB | 9.6 s | 7.6 s | 8.1 s |
| 50,000 | 2 GB | 10.1 s | 7.9 s | 22.5 s |
| 100,000 | 512 MB | 10.6 s | 7.7 s | 66.4 s |
| 100,000 | 2 GB | 10.4 s | 7.9 s | 16.4 s |
| 150,000 | 2 GB | 11.9 s | 26.1 s | 26.3 s |

At 150,000 the generator fell 14 s behind, so that row shows the machine. At 100,000 it fell under a second behind, and in the first two rows that was not recorded. 2M spans a second were out of reach.
Pieces are prompt for as long as nothing is released, and late once the waiting traces are released beside them.

## The whole check

It took 57 minutes on about six cores. Left out were the 37 scripts that need Kubernetes, Prometheus or a release before 436a3c48, and whatever had not ended by then.

| Check | Seeds | Ran | Broke a promise, as expected or not |
|---|---|---|---|
| Receivers | 478899181 | 186 of 194 | 92 |
| Streams | 118502, 91320, 388066 | All 110 | 29 |
| Scripts | | About 600 | 36, and one had no verdict |

Apart from the findings above and the cases below, no trace was lost, healthy, doubled, changed, unsorted or wrongly partial. **About 80 cases have failures that are not in expected-failures.txt, mostly waits**, since few could be repeated beside the release.

| Not listed as expected | Repeated beside the release |
|---|---|
| `limit-resharded` and `limit-workers`: more spans pass than `--export-limit` allows | The first again, and so with the release |
| `resize-bucket`, `tls-chaos`, `tail-chaos`, `second-receiver-flaps`, `rolling-restart-balanced`: long waits, or needless marks | Again, and so with the release |
| `declared-retry-pause`, `declared-failover-pause`: 950 and 675 traces are late or marked, by up to 66 s | Again. The release has 160 and 1 |
| `receiver-loses-bucket`: 160 needless marks | Again. The release waits 67 s instead |
| `kafka-gap`: 67 marks without their cause | Broke that promise again, and the release did not |
| NI6: 88 of 167 traces were not out four minutes after the cut. ST1: 31 error traces were deleted for room | Both held, with either build |
| AS11, `throttled.py`, `supplanted`, `close-calls-cut`: long waits | Held |
| `etg verify` calls a store wrong for one or two marked traces that had lost spans to the lookback, in three cases | One held on that point |
| `time-copies`: an assembler halted for a short copy | Not repeated. All five collectors may have drawn the short one, which would make that right |

In NQ1 at 6,000 kbit/s, 1 of 602 traces is partial without a mark, and so with the release. `records` marks traces that are over three reaches away from a skipped record, as the release does. NP8 and NQ4 passed, and have left the list.
