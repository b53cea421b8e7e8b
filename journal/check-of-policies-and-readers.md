# A check of policies and readers

An independent check of R84 to R93 in [the list of promises](../lab/checks/PROMISES-receivers.md#added-after-1089c6f6), and of the older ones on which the same changes bear.
It had about 4 of 32 cores, whose load was between 7 and 330. Receivers took mostly 3,000 spans a second, and at most about 60,000.

## The rewritten documents

They were read beside those of c4ec0c4 and 1089c6f6. The five promises, the declarations about senders and every upgrade step had survived.
About 25 smaller statements had not, such as when a new rule applies (R29), that `--stop-at-end` is refused beside a receiver (R56), and the order of spans that tie. e9f69063 restored them.

Four things are weaker than in c4ec0c4, and the design gives up none of them. The changelog now names them.

- An idle receiver notices a lost log in 5 s, in place of 2 s (R23).
- With `--shares`, a loss to retention has no number (R68).
- The page's index no longer runs at a lower CPU priority.
- Sending everything again takes deleting an exporter's whole folder.

## Runs

No build was exactly a commit of main.

| Build | Cases | Seeds |
|---|---|---|
| 59cf37a2, with `etg cat` on several threads | 32 scenarios, and 14 cases with real Collectors | 833757502, 227824570 |
| 6797a731, with reads of plans' outlines | 22 scenarios, 3 of streams, and 5 cases with real Collectors | 725536852, 267679893, 950357, 629315 |
| f5bc4184, with later work on shards and receivers, and the fix of 1085 | 16 scenarios, and 4 cases with a real Collector | 725536852, 833757502 |
| bc1658f7, with a larger HTTP/2 window and the fix of 1085 | 13 scenarios | The same |
| 23aa4116, likewise | 10 scenarios, 3 cases with real Collectors, and 4 of `ports/` | 725536852 |

## What held

No error trace was lost, healthy, doubled, changed or unsorted, and none lacked a span that it was owed, but for the stopped log below.

- **Keys and prefetching, standbys and slow assemblers**, also with old and empty disks, on 64MiB, and beside jobs of 280,000 spans.
- **Receivers** that were supplanted, lost their replies, or had writes land late.
- **Exporters** delivered both classes whole, with the right `tracestate`, through lost shares and a backend that was away for longer than `--retain-sampled`. In Kafka, no record lay between a trace's pieces.
- **Pages that divide their indexing** gave, listed and counted all 23,792 traces of a surge while either was lost.
- **Real Collectors** lost no span in rolling restarts, a lost receiver, outages of 5 and 60 s, and two overloads.

## What broke

| Case | What showed | Since |
|---|---|---|
| `throttled.py` | A Collector's 50 small requests a second made traces wait ever longer | [1080](bugs/1080-small-requests-throttle-a-collector.md). Held with its fix |
| `page-bucket-away` | 500 in place of 503 | [1081](bugs/1081-page-answers-500-without-its-bucket.md). Held with its fix |
| `upgrade-readers`, `page-divided` | Old snapshots from a new page | [1082](bugs/1082-old-snapshot-while-catching-up.md). Held with its fix |
| `policies-workers`, `standby-workers` | Parts of dropped traces were output and exported | [1083](bugs/1083-old-copy-revives-a-dropped-trace.md). Held with its fix |
| `unkept-chaos` | Healthy traces were drawn without their newer spans | [1084](bugs/1084-look-up-omits-unplanned-spans.md). Held with its fix |
| `limit-*` | Rare failures were not exported | [1085](bugs/1085-limit-leaves-out-rare-failures.md). With its fix they passed, except in the backlog of a stop of 22 s. The low counts by `tracestate` have no rule |
| `tail-chaos`, `sampled-chaos`, `retries-chaos-bucket` | Waits of up to 47 s too long, and needless marks | Open: [1086](bugs/1086-waits-outlast-the-last-outage.md) |
| `overlapping-writes` | Waits of 12.3 s without a fault, also on a quiet machine. One run had 23 s after a `flowing`, which did not recur with bc1658f7 | Open: [872](bugs/872-waits-on-a-long-tail.md) |
| `upgrade-readers`, in one run of two | Assemblers of c4ec0c4 halt, and advise `etg accept-gap` | Open: [870](bugs/870-upgrade-from-11-stops-all-nodes.md) |
| `giants-chaos` | 11.8 s, when a collector was cut off just as a job of 280,000 spans failed | One run, at a load of about 50 |
| `ports/frames.py` | It takes HTTP/2's window to be 64 kB, and so fails on the build with a larger one | Unchanged |
| `full-log-unattended` | The log stops, with 418 failing traces in it | Bug 105, an expected failure |
| `copy-beyond-small-log` | 16 marked traces waited up to 11.6 s | Bug 620, an expected failure |

No expected failure was added, so `lab/checks/run` exits with 1 while any of the open ones shows.
1081 and 1082 had been hidden by rules that were eased after they failed. [The review](../lab/checks/REVIEW.md#changes-for-the-new-data-path) has those, and four drafts of this check that were wrong.

## Waits that the load may explain

These came at loads of 100 to 330. The second figure is from a quieter time, and except for `huge-job` from a later build.

| Case | Busy | Quieter |
|---|---|---|
| `huge-job` | 33 s | 8.9 s, and 10.6 s at 1089c6f6 |
| `shards-follow-load` | 29 s | 9.4 s |
| `overloaded`, `page-divided` | About 50 s | Within their limits |
| `copy-beyond-small-log` | The log filled and stopped | It did not |
| `tail-close-calls`, `declared-failover-pause`, `slow-assemblers`, `giants-chaos`, `limit-resharded` | 10.4 to 12.1 s | Within their limits |
| `policies-resharded` | 19 s after a `flowing` | Within its limits |
| `shards-change` | 10.6 s | Not run |

Eight cases with real Collectors first gave no verdict for lack of CPU. Four of them were not tried again: the long pause, and three forms of the stop.

## Not run

- `lab/checks/run` as a whole: most older scenarios, `load/`, most of `ports/` and `losses/`, TLS and a loss of power.
- Shedding (R91), settings that come with an upgrade (R93), notifications, redaction, `--retain-sampled-size`, an SDK's own `tracestate`, and the status's count of traces that are not exported.
- Sampled traces in Kafka, and a Collector at hundreds of thousands of spans a second. Nothing shows that the two pages really divided their work.
