# Reading the log once, and what a step waits for

**The problem.** At 2M spans/s the incident fetched its log 4.4 to 4.9 times and inflated its spans 2.2 times, and nothing showed that. A step spent 53 to 83% of its time waiting for keys, lookups and pulls.
On many machines, a cluster that fell behind stayed behind.

The incident now reads its log 1.19 times and inflates its spans 1.17 times. **Its wait was not measured.** All three runs at full rate shared the machine with compilers, and the lab's sender fell 2 to 7 s behind.
So this page goes by counters. Every answer was right.

## Each change

These are single runs of `target-incident --seconds 45` at 2M spans/s. The first is a release build, and the others are not. Only the last had the collectors' file for open records, so its gain is not that of 7 alone.
Indexes are a quarter of the log, so about 1.05 is the least.

| | 610bcb1e | With 1 and 2 | With 1 to 6 | With 1 to 7 |
|---|---|---|---|---|
| Times that the log is fetched | About 4.9 | About 1 | 1.66 | 1.19 |
| Of that for looks, in the worst 10 or 20 s of the traffic | 3.9 | 0.7 | 0.67 | 0.02 |
| Inflations for looks, in the same | 1.2 | 0.7 | 0.77 | 0.02 |
| Collectors' requests for segments, a second | 618 | 201 | 354 | 133 |
| Assemblers' requests for sorted files, a second | 705 | 265 | 49 | 54 |
| `step_late`, mean | 51 ms | 37 ms | 2 ms | 2 ms |

The first two figures of the first row are the bytes that the bucket gave in the second half of the traffic. The second run had fallen behind by then and put its looks off, so its column flatters it.

1. **A pull says what it is for.** Only owned blocks get pages of 4 MB, reading ahead and opening for all shards. The turns of late errors get pages of 1 MB, as all shards want those blocks at once. Everything else fetches only its own requests.
   Records that are open are no longer fetched ahead.
2. **A look's spans are gathered as their blocks are owned**, and its lookup runs beside the steps.
3. **New tables inherit the strata** under heavy traffic. Under light traffic they do not, since a takeover's new looks make up for the traces that the lost sample was following.
4. **The newest stored records stay in memory**, in up to a sixth of a table's share. A held trace has the record of its snapshot, so each callee that came cost a request to the bucket, before the step could pull.
5. **A step calls all collectors at once.** A reply was given at least 256 kB, which made 28 to 56 calls at a time. With 96 collectors that is up to four rounds, and all shards began with the same ones. It now takes 32 kB.
6. **Collectors are told of every failed trace** ([PL1](bugs/pl1-backlog-feeds-itself.md)).
7. **New tables inherit the debt for looks too, and a second look is made only if the trace has grown.**

## Wrong guesses

- **That inheriting the strata would stop the burst of a new shard.** The lab's names have IDs, so strata never run out. The 16 new shards each took 128 examples, of blocks that their rebuild had listed and that were owned already. That is the likely cause of the 0.7 in the middle columns, and the reason for 7.
- **That healthy traces can be pulled from all collectors at once.** Collectors with tiny caches then read a topic's backlog 3.05 times, against a test's limit of 3. Only records that are open are now asked for so.
- **That a key whose row is pending need not be screened.** Two traces can share a key, and the other's late span would be missed. Keeping the records in memory is exact.

## Ten minutes

One run of the incident at 125,000 spans/s with 1 to 6 gave all 464,475 traces, unmarked, on a machine whose threads waited for a core half of the time. Ten minutes were not run at full rate.

| Minute | 2 | 4 | 6 | 8 | 9 |
|---|---|---|---|---|---|
| Step, ms | 138 | 158 | 146 | 143 | 161 |
| Requests of all nodes that read, in 45 s | 2,791 | 2,929 | 2,942 | 2,893 | 3,687 |
| Times that the log is fetched | 1.44 | 1.60 | 1.60 | 1.59 | 1.66 |

The longest wait of each minute was 8.6 to 9.2 s, but for 10.2 s in the first and 12.0 s in the seventh. The reading rose once, by 0.2 for looks, a hold after the first examples. Those fit second looks, which is the other reason for 7. It was not run again with that.
Another 0.38 is for snapshots, which windows so small [pull ahead](old-blocks.md#snapshots-in-large-windows). So that run missed the limit of 1.5, with 1.63.

## Not built

- **Pulling for the next window before this one's pull has ended.** A collector works on eight calls at once, and a pull keeps its place while a block is opened. A window's second calls would wait behind the opening of the next.
- **Places of their own for keys and hashes** at a collector. By the stages' times that gains 15 to 20 ms of a step, and needs another service in the protocol.
- **Copies of all the lookback's records on disk.** Those in memory last for an estimated two minutes of the incident. Older files cost about one request in two steps, by the chance of a fingerprint.

## What stands in the way

A step still waits for the collector that has most to open. Each has one thread, and opens a window's blocks in one burst, of 50 ms by calculation. Keys, lookups and pulls still took 42% of a step in the last run, against 63% at 610bcb1e, and most of the rest is deciding. A whole step is 0.2 s, while `until_plan` takes 1.4 s, and 3 s at worst.

At 12M spans/s with 15% failing, a collector's set of expected traces lasts for 25 to 45 s, by calculation. In a longer backlog, records would stay whole again.
Each shard also still calls each collector up to three times a window.

Late errors from Kafka ([76](bugs/76-bursts-wait-too-long.md)) and whole blocks for single old spans ([181](bugs/181-whole-old-blocks-are-read.md)) were not worked on.
