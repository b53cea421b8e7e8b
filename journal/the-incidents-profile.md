# Why the incident takes more CPU than in version 14

**The regression is still there.** In assemblers, the largest part is the price of the better rule for holding traces. Collectors were 3% dearer at this size, in the kernel, and their fifth at 2M was not reproduced. The aims of 5.0 and 2.8 floors are missed.

## The problem

At 2M spans/s, `target-incident` took [10.0 to 11.1 floors](cost-of-the-incident.md) against 9.0 to 9.8 on 436a3c48. Collectors and assemblers each took a fifth more.

## The method

The machine had two to four times as many busy threads as cores, and no counters of instructions. So builds ran at the same time on the same seed, under `perf record -e cpu-clock`:

```sh
etg-lab bench target-incident --etg ETG --rate 100000 --seconds 45 --collectors 1 --assemblers 1 --readers store --seed 583102
```

Each node then has about half of its load at 2M, and no reply crosses a zone. Functions that did not change agree within about 5% between such runs. A floor was 830 to 930 ns.
**Each comparison is a single run unless two figures are given, and nothing here was profiled above 400,000 spans/s.** The new build had frame pointers, and the others had none. Figures are nanoseconds for each span sent, of which one in eight is kept.

## Where the time goes

Functions are grouped by their names, so what was inlined counts for its caller.

| | Assembler, 436a3c48 | Assembler, new | Collector, 436a3c48 | Collector, new |
|---|---|---|---|---|
| Compressing | 645 | 663 | | |
| Inflating | | | 1,252 | 1,187 |
| The rule for holding | 336 | **646** | | |
| Rows, indexes and the walk | 402 | **499** | 301 | 309 |
| The allocator | 262 | **382** | 122 | 126 |
| Copies | 261 | **341** | 174 | 158 |
| Hashes | 108 | 122 | 51 | 55 |
| HTTP and tasks | 312 | 332 | 180 | 184 |
| The kernel | 358 | 398 | 242 | **402** |
| The rest, which is mostly maps and sorting | 540 | **668** | 243 | 232 |
| **All** | 3,226 | 4,057 | 2,566 | 2,654 |

Receivers took 2,230 and 2,103.

- **The rule for holding has doubled.** Every span now has a signature, and silent peers, attempts and the words of a failure are looked at. Each of those fixes a partial trace or a needless wait. An examination also fills more maps, which probably explains most of the rise in the allocator and in the rest.
- **A collector takes more page faults**, which are about 100 of the kernel's further 160. About 35 are for waking threads, of which it now has two. What causes the faults is not known.

In `target-sale` at 150,000 spans/s, with no pulling ahead in the new build, receivers took 1,542 and 1,525, the collector 1,118 in both, and the assembler 513 and 567.
Inflating was half of the collector's time, and inflating and walking half of the receivers'.

## The changes

The functions' times are from a run beside ce759fd7. The whole assembler took 3,585 and 3,580 in it, and the whole collector 2,262 and 2,274, so **all of these together gain no more than the frame pointers cost**.

| Change | Measured in | Before | After |
|---|---|---|---|
| Each thread remembers what the last clauses of failed calls have said | Regular expressions | 38 | 0 |
| Attributes' names are compared by words | Reading attributes | 78 | 67 |
| A silent peer's pattern is first tried at its ends | Matching | 17 | 7 |
| A reply's buffer is sized in advance | The collector's allocator and copies | 280 | 250 |
| A pull's lookups overlap, and test each trace once | Finding entries | 43 | 35 |

Contexts are also hashed with AVX2, and decompressors are kept. Neither was measured.

## What failed

| Guess | Result |
|---|---|
| The threads that survey rows are the regression, as spans move between the cores' caches | Without them a replay took 2,380 and 2,246, and with them 2,380 and 2,233. In that replay, about half of the surveys were in batches so large that they went to those threads either way. A live assembler took 3% less without them. At 2M a shard's own thread is the limit, so they stay. [The patch](surveys-on-one-thread.patch) applies to 80cf1b1e |
| A collector's caches fill three quarters of its budget, beyond which [each buffer of over 1 MB is a mapping of its own](memory-budgets.md), as the log's pages have been since 82fbdb70 | With that bound at five sixths, the kernel took 280 and 329 in place of 324 and 338. The whole gained nothing, and the peak rose from 381 MB to 417 and 422. [The patch](collectors-keep-freed-memory.patch) applies to 80cf1b1e. It may pay where fresh pages are dearer |
| The sets of expected traces should share one hash | 30 in place of 20. It is in 94ac2036, and was taken out again |
| The log is fetched twice | It is, but mostly for the sake of snapshots, as below |

Huge pages and larger caches in glibc's allocator were tried, but those runs were starved or ended early, and say nothing.

## What stands between us and the roofline

- **A kept span costs about 30 µs in an assembler, and no function but zstd and copying has over 4% of that.** A held trace is surveyed twice and compressed three times: as a snapshot, as a saved row and as a trace. With many pods its spans are also read back from a temporary file each time, a few to a system call.
  Compressing, one survey and one hop alone come to over a floor. The rest needs fewer forms of a span, which [a new shard](new-shard.md) did not achieve.
- **Collectors inflate every batch again**, which is about 0.8 floors. Only [receivers that answer pulls](receivers-answer-pulls.md) avoid that, and they lost on waits.
- **Below about 650,000 spans/s they inflate it a third time.** A small window pulls ahead for snapshots. Its allowance assumes records of the mean size, but a span is far more likely to lie in a Collector's batch, which is nine times that.
  With pulling ahead switched off, a collector took 1,710 in place of 2,274, in runs two minutes apart. The page would then show growing traces later, so nothing was changed. It does not bear on 2M.
- **Receivers take two floors.** One is the floor itself. The other is spread over sockets, HTTP, signing and watching the senders.
