# A check of the new features

An independent check held 1c7037c8 against [what its documents promise beyond 436a3c48](../lab/checks/PROMISES-features.md). It had not written that code, but read it to choose triggers.
The machine had 32 cores and a load average of 45 to 120, so the new cases judge answers and no waits.

## How

[`lab/checks/tests/features`](../lab/checks/tests/features) records every span that is sent, and compares that with `etg cat`, its late records, one `etg cat --follow`, and what backends and Kafka get.
A partial trace fails a case even if it is marked. The loads are light: 600 to 4,000 spans a second, 18,000 in one run of files, and 60,000 in one of machines.

- The spans of a trace go through different files or senders, and nothing announces them. So no hold can hide a missing wait.
- Each span has its own team and tenant, so a route or a tenant that goes by the wrong span shows.
- The reproductions of FE1, FE2, FE3 and FE7 pass without their triggers. With a wrong condition and a wrong tenant attribute, the judge of routes named 91 incomplete traces, 74 strays and 157 wrong tenants among 235.

## Findings

| | What | Takes |
|---|---|---|
| [FE1](bugs/fe1-rotations-that-count-upwards.md) | Lost, doubled and unmarked partial traces, from rotated files that count upwards | A pause of all collectors |
| [FE7](bugs/fe7-old-rotations-are-appended.md) | The same, from a file under an unusual name | No fault |
| [FE3, FE4](bugs/fe3-steady-sender-does-not-reconnect.md) | Partial traces, without and with a mark | A receiver's restart as a steady sender is cut off |
| [FE9, FE10](bugs/fe9-one-way-cuts-of-a-steady-sender.md) | Partial traces, with and without a mark | A steady sender loses its replies, or its large packets |
| [FE2](bugs/fe2-copy-of-a-rotated-file.md) | Doubled spans, from the copy of a rotated file | No fault |
| [FE6](bugs/fe6-version-rises-too-soon.md) | Wrong answers of an older page, and a stopped export or intake | An upgrade |
| [FE5](bugs/fe5-silence-is-dated-too-early.md) | Needless marks | A cut of all nodes |
| [FE8](bugs/fe8-follow-up-learned-by-chance.md) | Needless holds and marks | Few failures of each kind, and chance |

All three faults of files come from trusting a name, or from comparing only with open files. The simulation's writers use logrotate's usual names, and copy only the live file.

## What held

| Script | Input and faults | Runs that held | Failing traces in a run |
|---|---|---|---|
| `rotation.py` | logrotate's `create`, `dateext` and `extension`, a copy and a truncation, other names, patterns that match rotated files, and a folder that moves to another disk. Nodes are killed and paused, and a cleaner obeys `etg positions` | 28 | 900 to 1,800 |
| `pods.py` | Files that come, idle and go, with names that look like rotations of each other and are used again | 3 | 4,700 |
| `topics.py` | Three topics that gain partitions, one with aborted transactions | 1 | 7,071 |
| `machines.py` | Four machines on a bucket, two at a time killed, paused, cut off, split from the others, drained or cloned. One run had real Collectors and HAProxy, one a bucket of 0.3 s that spoils a request in 20, one a bucket of 1 s, and one began with 436a3c48 | 7 | 1,700 to 3,200 |
| `routes.py`, `kafka_routes.py` | Six OTLP routes with tenants, or two Kafka routes, whose exporters are killed, paused and divided while backends refuse. Two runs began with 436a3c48 | 5 | 1,400 to 1,700 |
| `steady.py` | A real Collector is cut off for 40 s, with a second fault after 10 s. Or it loses what it sends, or 60% of that, or a failover is declared | 19 | 400 to 700 |
| `limit.py` | Two tenants flood the export limit beside a quiet one | 4 | 18,700 |

The cases of steady senders ran again at ed2c0284: the eight of V20 held, and the six of FE3, FE4, FE9 and FE10 failed as before. The machines also held there with 60,000 further spans a second through real Collectors.

With faults, `limit.py` exported 430 to 490 spans for each second of its traffic at a limit of 300, and 310 without. The manual lets a backlog use further seconds without a bound, so that was not judged.

## The scenarios that failed untraced

FE5 and bug 157 explain `tail-chaos`. FE6 explains R18, R75 and R76 in the upgrades, and R46 was [the check's own fault](changed-tests.md#etg-show-of-an-older-release).
With `KEEP_STORE=1` the check now keeps a bucket's plans, which showed FE5 at once.

The upgrades ran 13 times, of which three kept every promise. None lost, doubled or cut a trace. Five had FE8. These findings of `upgrade-mixed-chaos` are not traced, and are no expected failures:

- With the seeds 576182438, 90417731 and 90417734, traces waited 12 to 19 s beyond the limit. Each time a receiver was killed soon after outages, as in [bug 157](bugs/157-waits-add-up.md).
- With 576182437 and 576182438, the status said `backlog` once, after the traffic had ended and only late spans came.
- With 90417732, 43 traces had a needless `receiver_outage`, 35 s after a receiver was back. All assemblers had been paused for 12 s in between.

## Wrong guesses

- A deleted file's samples might fit a new file with the same resource and stack trace. Samples have 4 KiB at each end, so that was not tried.
- A backend that answers 404 for a while might end `etg up`, and with it the other backend's export. It does not, once it has accepted something.
- The first traffic gave a root's children other services. `etg` then rightly learned to await one, and marked whole traces `hold_expired`. All spans now have one service.
- Spans seemed changed behind real Collectors. Those add an empty status, which the judge now does too.
