# The figures of version 15

**No run gave a wrong answer, and most of the aims for waits are missed.** Calm traffic stays within 10 s at 2M spans/s, and the incident does not. A lost zone, a slow machine and a slow bucket take a minute or more.

## Method

All runs were on virtual machines of 32 AMD EPYC cores that ran nothing else, with release builds of 16 codegen units. The rate is 2M spans/s unless another is given, with 9 receivers, 12 collectors and 9 assemblers of 512 MB, an exporter and the page.
Each run had a new seed, and every trace was checked. A floor is one inflation and one walk of every request. "Unfinished" means that traces still arrived when the patience ended, and that those which had come were right.

```sh
etg-lab bench target-NAME --etg ETG --seconds N --seed SEED --head-start TIME --patience 45s --timeline
```

Most runs are shorter than their scenario's default, and most rows have one run where the aim asks for three. Threads waited for a core for 11 to 35% of the time, as the lab and the bucket share the machine.

## Against the release

436a3c48 ("old") and 6cbb965a with the first forms of doubling the shards and avoiding slow collectors ("new") ran in turn. The sale lasted 20 s, with the seeds 710611 to 710613, and the incident 36 s, with 710601 to 710603.
Every answer was right, and no trace was marked. In the first new incident the cores waited 60 s for their host, and otherwise at most 18 s.

| | Sale, old | Sale, new | Incident, old | Incident, new |
|---|---|---|---|---|
| **Longest wait at the backend**, s | 8.7, 13.6, 9.3 | 8.5, 9.3, 8.5 | 12.6, 10.7, 12.1 | **15.3, 12.3, 11.9** |
| Its median | 7.5, 9.1, 7.7 | 7.5, 7.6, 7.6 | 8.7, 8.3, 8.2 | 9.4, 9.5, 9.4 |
| Longest on the page | 8.4, 13.5, 9.2 | 8.3, 9.1, 8.3 | 12.2, 10.4, 11.6 | 16.5, 12.8, 12.3 |
| The cluster's CPU, ns a span | 2,316, 2,053, 2,114 | 2,295, 2,275, 2,124 | 5,753, 5,086, 5,125 | 8,265, 8,627, 8,301 |
| The same in floors | 4.4, 4.3, 4.4 | 4.6, 4.5, 4.6 | 9.9, 9.1, 9.3 | **13.7, 14.3, 14.8** |
| Receivers | 2.1, 2.1, 2.1 | 2.1, 2.1, 2.1 | 2.3, 2.2, 2.2 | 2.2, 2.2, 2.2 |
| Collectors | 1.4, 1.4, 1.4 | 1.6, 1.5, 1.6 | 2.7, 2.4, 2.5 | **5.5, 6.2, 6.4** |
| Assemblers | 0.9, 0.8, 0.9 | 0.9, 0.9, 0.9 | 4.9, 4.5, 4.6 | 6.0, 6.0, 6.2 |
| The exporter | 0.1 each | 0.1 each | 1.5, 1.3, 1.3 | 0.8, 0.8, 0.9 |
| The page | 0.3 each | 0.2 each | 5.4, 5.1, 5.4 | 3.3, 3.4, 3.5 |
| Times that collectors read the log | 1.5, 1.0, 1.1 | 1.1, 1.0, 1.2 | 1.1 each | **4.7, 5.3, 4.9** |
| Largest node, MB | 252, 250, 248 | 296, 309, 294 | 384, 389, 387 | 404, 416, 404 |
| Dollars a month for 1M spans/s | 1,425, 1,306, 1,348 | 1,156, 1,187, 1,179 | 3,758, 3,693, 3,702 | 4,218, 4,375, 4,244 |

**The sale is 13% cheaper, and the incident is slower and dearer than in the release.** The roofline is 1.1 floors in the sale and 1.9 in the incident, and the aims were 2.8 and 5.0.
In each new incident, a healthy collector was avoided as slow. The likely cause of the repeated reading is that others then read its blocks again: with 16 shards and no avoiding, [collectors took 3.6 floors](#the-number-of-shards).
**The avoiding [was then taken back](slow-collectors.md), so the table's incident is not that of today's build.** That ran once, for 45 s, on another machine of 32 cores whose floor was 808 ns, with the seed 891926358.
Its longest wait was 10.8 s at the backend and 11.0 s on the page, with a median of 8.4 s. The cluster took 7.8 µs a span, or 9.7 floors, of which collectors took 3.3. The largest node had 416 MB.
The log was still read 3.1 times, so the avoiding was only a part of that. The rest is not traced, and may come with the further shards.

**Ten minutes of the incident** ran once on the new build, at 1M spans/s, as the generator would need half of the cores at 2M (seed 710620). All 3,724,414 traces were right and unmarked, and the largest node had 448 MB.
The median wait was 11.6 s and the longest 35.6 s, or 36.7 s on the page. Waits passed 10 s after under three minutes, peaked after six, and were 12 to 20 s from the seventh on. A healthy collector was avoided throughout, and the log was read 4.4 times.

## Each aim

The rows that name no commit are from the section above. The others were not run again after the last changes to shards, slow nodes and takeovers.

| Scenario | Aim | Commit, seconds, seed | Longest at the backend and on the page | Verdict |
|---|---|---|---|---|
| Sale | 9 s | | 8.5 to 9.3, 8.3 to 9.1 | Met in two runs of three |
| Dollars a month for 1M spans/s | 800 | | | Missed, at 1,156 to 1,187. Requests are four fifths of that |
| Incident | 9 s | | 11.9 to 15.3, 12.3 to 16.5 | Missed |
| Incident for ten minutes | 10 s | | 35.6, 36.7 | Missed, at half the rate |
| Ramp | 9 s | ca672f1b, 30, 710204 | 8.6, 8.4 | Met |
| Burst | 9 s | ca672f1b, 45, 710205 | 9.9, 9.2 | Missed. A window takes 0.6 s to assemble, and up to 2 s |
| Incident | 9 s | ca672f1b, 60, 710201 | 13.9, 13.6 | Missed: [eight shards are too few](#the-number-of-shards) |
| Timeouts | 10 s | ce759fd7, 45, 710106 | 22.2, 22.1 | Missed, and growing. Assemblers need 8.0 floors on eight shards |
| Late errors | 10 s | ca672f1b, 60, 710203 | 78.9, 25.6, unfinished | Missed. Most waits grow to 25 s, with collectors at 8.1 floors. 0.3% are marked after a hold, for a cause that was not traced |
| Large | 10 s | ce759fd7, 36, 710107 | 13.6, 10.3 | Missed. The store has ordinary traces within 9.9 s, and the exporter then delays them behind each job |
| Flood | 10 s | ce759fd7, 30, 710108 | 10.1, 9.8 | Missed by 0.1 s |
| Collector lost | 10 s | ce759fd7, 45, 710102 | 13.5, 11.8 | Missed |
| Assembler lost | 10 s | ce759fd7, 45, 710103 | 11.5, 12.3 | Missed |
| Leader lost | 10 s | ce759fd7, 45, 710104 | 10.9, 12.8 | Missed |
| Slow machine | 10 s | ce759fd7, 45, 710105 | 75.2, 74.1, unfinished | Missed: it collapses |
| The same | | 752e084c, 45, 710301 | 65.0, 61.9, unfinished | The same |
| Zone lost | 35 s, and 10 s after a minute | ce759fd7, 105, 710101 | 68.5, 68.8, with 36% marked | Missed |
| The same with 18 collectors and 18 assemblers | | ca672f1b, 90, 710208 | 70.8, 66.1, with 41% marked | More nodes do not help |
| Bucket of 1 s | No refusal, and 25 s | ca672f1b, 100, 710207 | 97.1, 61.4, with 21% marked | Missed. Nothing was refused, but 29 requests timed out |
| Backlog | 4 times the rate | ca672f1b, 300, 710206 | | Not measured: the run was ended after 420 s, of which sending takes about 370 |
| Dollars when idle, and at 10,000 spans/s | 30 and 195 | | | Not run |

**A lost node costs little in itself.** Waits stayed under 10 s around each kill, and the one takeover in the logs took 0.37 s. The longest came 20 to 40 s later, when the held timeouts came out, as in the incident without a fault.

**The slow machine** made waits grow by 0.65 s each second, on at most 15 cores. Pulls took 0.53 to 0.59 s of a step's 0.9 s. The slow collector was dropped only for a second at a time, and the slow assembler kept its shard for over 20 s.

**After the lost zone**, waits rose to 66 s and stayed there, even when traffic had ended. So the survivors work at just the traffic's rate. Windows were planned 30 to 43 s late on average, and assembled in under 4 s.
With the slow bucket they were planned 50 s late. What limits the planning in those two was not traced. The release was not run again here, as it never catches up.

## The number of shards

| Commit, seed | Shards | Scenario | Backend, page | Cluster's floors | $ a month for 1M spans/s |
|---|---|---|---|---|---|
| ca672f1b, 710201 | 8 | Incident of 60 s | 13.9, 13.6 | 11.3 | 3,994 |
| ca672f1b, 710202 | 14 from second 29 on, on 18 assemblers | The same | 11.3, 11.1 | 13.4 | 4,669 |
| 752e084c, 710302 | `--min-shards 16` | The same | 9.6, 10.2 | 11.8 | 4,775 |
| 752e084c, 710303 | The same | Timeouts | 14.2, 22.8 | 16.0 | 4,777 |
| 752e084c, 710304 | The same | Sale of 30 s | 9.2, 8.9 | 4.9 | 1,558 |

Sixteen shards end the growth in the incident, and make the sale 31% dearer than [with eight](cost-of-the-incident.md). So shards are now doubled when a burst begins. In the timeouts, the page is the next limit, at 6 floors.
**A wrong guess** was that the incident met its 10 s. Runs of 30 s end before many of its timeouts come out.

### Three runs on an overbooked host

A first form of the doubling and of avoiding slow collectors (6fff4368, seeds 710501 to 710503) waited 96 s with a slow machine, 31 s in the incident of 60 s, and 121 s after a lost zone. Only the incident finished.
The cores waited for their host for 1,258, 530 and 904 s, against at most 60 s in the other runs, so these waits do not compare. But each run avoided the healthy collector 11, and collectors read the log 2.8 to 4.4 times.

## Against the first engine

This is the brief's own set-up: 16 files, 64 collectors and 2M spans/s. `baseline` (8d53eb6) and d207f7bc ran `bench sale burst backlog --seconds 8` in turn, each with its own lab, with the seeds 750401 to 750403.

| | `baseline` | d207f7bc |
|---|---|---|
| Sale: longest wait, s | 0.45, 0.46, 0.46 | 0.43, 0.44, 0.48 |
| Sale: CPU, ns a span | 525, 506, 516 | **594, 580, 566** |
| Burst: longest wait, s | 0.78, 0.73, 0.75 | 0.68, 0.72, 0.67 |
| Burst: CPU, ns a span | 1,094, 1,033, 1,033 | **1,195, 1,241, 1,209** |
| Backlog: millions of spans a second | 9.7, 13.8, 14.8 | 17.4, 17.6, 17.2 |

Live files now take 12 to 17% more CPU than in the first engine, and about twice [the best so far](cpu-a-span.md). The cause was not traced. Such short runs include the start of all nodes.
On a busy machine at 500,000 spans/s, ce759fd7 took 856 and 860 ns in a sale of 16 s, against 706 and 782 for 436a3c48. In 4 s it took 1,642 and 1,679, against 1,214 and 1,329.

## Against the Collector

`etg-lab versus --silent-peers --seconds 15 --kill-runs 1` at d207f7bc sends 200,000 spans/s of 602 bytes from Kafka to Kafka. 756 traces fail.

| | `etg` | `tail_sampling` |
|---|---|---|
| CPU-s for a million spans | 5.8, 5.0, 5.1 | 22.5, 14.2, 14.5 |
| Peak memory, GB | 1.06, 1.05, 1.06 | 10.9, 11.2, 11.1 |
| Longest wait, s | 5.6, 5.6, 5.6 | 12.9, 7.5, 7.7 |
| Traces missing | 0, 0, 0 | 23, 0, 0 |
| Killed once: missing, cut short, longest wait | 0, 0, 6.3 s | 172, 38, 8.9 s |

**The Collector takes 2.9 times the CPU, so the aim of 10 is missed.** The [13 to 15 times](against-the-collector.md) of an early build no longer hold. On a busy machine, 436a3c48 took 4.0 CPU-s and ce759fd7 4.8, so most of the rise is older than version 15. A burst was not compared.

## The chart's presets

These are the cores that `2m.yaml` requests, beside those used in the second half of the burst above, for which it is sized, and of the incident with 16 shards.

| | Preset | Burst | Incident |
|---|---|---|---|
| Receivers | 4.5 | 2.3 | 2.3 |
| Collectors | 6 | 3.9 | 4.2 |
| Assemblers | 6.75 | 6.1 | **7.5** |
| Exporters | 3 | 1.5 | 1.0 |
| The page | 2 | **3.7** | **4.2** |

The numbers of nodes and their memory follow from the runs. The page's request is half of what it uses in a burst, and the assemblers' is a tenth short in the incident. The presets are unchanged. No run here supports `12m.yaml`.
