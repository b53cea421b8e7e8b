# Joining

## The problem

Tried as a new user would, three machines took 12 processes, 13 keys, ordered lists of addresses and ten commands. Two `etg up` on one bucket gave right answers, but their leaders kept displacing each other.
`kubectl scale` did nothing, as the lists were in the chart. Any change of a list also restarted the planner, moved most shards without a warm-up, and renumbered the collectors that plans name.

## Finding each other

A write or a listing costs $5 for a million, and a read $0.40. These are dollars a month for a machine with a collector and an assembler. Only the last row was built.

| Option | Cost | Why not |
|---|---|---|
| A heartbeat and a listing every second | 39 | The cost |
| No heartbeat, and the leader expels whom it cannot reach | 0 | A leader that is cut off expels the healthy majority |
| A joiner calls the assemblers | 0.65 | A new call, and a lost one costs a minute |
| Numbered seats, claimed if absent | 1.2 | A name must hold the address for one listing to find all, and then two can take one seat |
| **A renewal each minute, a listing each minute, and a bell that is read every 2 s** | 1.2 | Chosen |

Failures are not detected by this. Calls find a dead node within half a second, as before, and its announcement only keeps it in the list for three more minutes.
An announcement expires by the bucket's own dates, compared with the newest one. The first draft forgot that a backup has the announcements too, and the same ID. Its leader would have had the original's assemblers write parts from its plans. So the name has a hash of the store's location.

Three idle machines, each with a receiver and an exporter, were measured for a minute in versitygw's access log, once each.

| | Writes and listings | Reads | Dollars a month |
|---|---|---|---|
| f24d91ed, roles by hand, `--shares 4` | 457 | 2,220 | 137 |
| `etg up --advertise` | 144 | 1,641 | 60 |
| Of that, announcements | 9 | 90 | 3.5 |
| Of that, the export | 47 | 431 | 18 |

All of the gain is the exporters' heartbeat. Without exporters, joining adds its $3.50 to about $38.

## Changes under a running leader

- **Keys.** A plan named a block's collector by its place in the list. It now has a hash of the address, and for a list the key is still the place, so every frozen scenario is unchanged.
- **The leader stays.** Restarting the planner costs about a second, and six machines that join make up to twelve changes. Each process now numbers its peers for itself, and keeps the numbers.
- **Homes.** Plain rendezvous hashing puts two of four shards on one assembler while others idle. With a bound on each one's part, at most 10 of 32 shards move when one of nine leaves, where about four must.
- **No cold move.** The mechanism that hands a shard back to a recovered assembler also hands it to a new home. An assembler that leaves withdraws first, and exits once it is no longer asked. A collector withdraws last, as its blocks would otherwise be read again.

## The export

A fixed number of shares would make a single machine pay for four, and each busy share writes once a second. So the number grows with the copies, up to four under `etg up`.
With heartbeats 5 s apart, a handover would have paused a share for up to 10 s, so news rings a bell. Two copies that started together could both take a share for a second. A share is now named in a heartbeat before it is started.
Shares still go in turn, so a change moves most of them. Each move took 0.03 to 0.35 s, which made a sticky rule not worth its races.

## Memory

`--memory` was a bound for each collector and receiver. For a machine it is divided: 32MiB for `etg up`, 64MiB for each process, and the rest by weight. An exporter had no budget. With four shares in a backlog it peaked at 71, 98 and 210 MiB when given 64MiB, 120MB and 512MB, and one heap did not lower that. So it gets at least 96MiB. A smaller value gets a warning and not a refusal, as 64MiB has always worked.

## Under load

`lab/scripts/joining.py` has nine network namespaces, four real Collectors, HAProxy, versitygw and Jaeger, at 40,000 spans and about 40 failing traces a second. It ran twice, on 32 cores with a load average near 100.
The waits count from the *Collector's* acknowledgement, and so include its batching.

| Step | Longest wait in the store | At Jaeger | Marked |
|---|---|---|---|
| Three machines | 8.5 and 9.1 s | 8.6 and 9.4 s | 0 |
| Six join | 8.8 and 9.2 s | 8.9 and 9.5 s | 0 |
| Six drain, the leader's among them | 9.0 and 9.7 s | 9.5 and 9.8 s | 0 |
| The leader's machine is lost, with `--failover 10s` | **36.2 and 35.5 s** | 36.7 and 35.7 s | 1,235 and 1,205 |
| Machines return with an old and an empty run folder | 9.0 and 8.2 s | 9.2 and 8.4 s | 0 |

All 11,545 and 11,725 traces were whole and once in the store, and whole in Jaeger. After the loss, 0 and 9 reached Jaeger twice. The leader changed only when its machine left. The peaks of a machine's processes added up to 350 MB of 768.

**Both runs miss the script's 35 s after the loss.** The wait for senders alone is 33 s with that declaration, and calm traces here spent 2.5 to 3 s beyond the reach. The limit was not changed, and the script has not run on a quiet machine.

On a real Kubernetes, `kubectl scale` added two pods to each of five roles and removed them again. No trace waited over 7.5 s, none was marked or exported twice, and the first collector and assembler were not restarted.

## In the simulator

`Fault::Left` has nodes withdraw and join, and each assembler learns of that at its own time. The announcements themselves are not simulated, since they expire by the store's real dates.

Of 571 fresh seeds with those twists, one failed: in 445007700001 a whole trace is called "No span from bank". Its call timed out, and its only server span is a short failure, as in [SD7](bugs/sd7-short-server-span-leaves-a-timeout-open.md).
That label follows from the trace's spans, so membership is not the likely cause. It was not reduced to a script. Of the seeds of all kinds, 1276077310108 failed, as it does on f24d91ed.

## An independent check

Four machines started at once, on a folder and on versitygw, each with another spelling of the store: a relative path, a trailing slash, a symbolic link and doubled slashes. They formed one cluster. One was drained, one was killed, both returned, and one was paused for 32 s. All 1,659 and 789 traces were whole and once in the store, and reached the backend within 26 s. Only the pause sent some twice, 14 and 15 of them.

**`--forward-shares 1` had every machine send every trace**, so four machines sent each span four times. An exporter took a limit of one share for no limit, and then made no agreement. The limit is now optional, and any value has the copies agree.

Left as they are: in a folder, `etg status` names no receiver's address, as reports have one only on a bucket. `etg accept-gap` cannot name an assembler whose announcement has expired.
