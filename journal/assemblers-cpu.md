# An assembler's CPU time in an incident

**The problem.** In `target-incident` at 2M spans/s, assemblers took 4.8 floors, against 3.6 to 3.8 on 436a3c48, and the aim leaves them about 2.
At 12M spans/s a shard fell behind by 0.4 s a second while most cores were idle, since all of a step ran on one thread. While traces waited for senders, 18 GB of saved rows were stored beside 11 GB of pages.

**The aim is not met.** The changes below take a sixth to a quarter off the CPU time, and move about a third of the work to other threads.

## The method

`crates/assembler/examples/replay.rs` makes a run's parts again from its plans, and compares every digest. It leaves out the network and the collectors. Three runs were recorded with 1c7037c8, each on one assembler.

| Recording | Traffic | Shards | Replayed with |
|---|---|---|---|
| *Small shards* | The incident at 200,000 spans/s | 3 | 256 MB |
| *Many pods* | At 250,000 spans/s, with the generator's instances multiplied by eight. That is what a shard sees at 2M | 1 | 220 MB |
| *Wave* | The same at 200,000, and a receiver was paused for 14 s | 1 | 220 MB |

The machine had two to six times as many busy threads as cores, and a floor took 870 to 1,160 ns. So builds ran side by side, and only their ratios mean much. It had no counters of instructions.

## Where the time went

This is *small shards* on 1c7037c8. One span in eight is kept, and a third of those are written twice, as a snapshot and as a trace.

| Stage | Share | ns a kept span | Its limit |
|---|---|---|---|
| Decoding and outlining | 23% | 6,200 | One decoding. A held trace has two |
| Compressing | 14% | 3,900 | That. See below |
| Examining | 8% | 2,200 | Hundreds, with no maps for each trace |
| Saving rows | 8% | 2,100 | 0, at the price of slow takeovers |
| Taking replies in | 7% | 2,000 | One copy and one cache miss, about 300 |
| Writing and hashing | 4% | 1,100 | About 200 |
| Tenants | 4% | 1,000 | 0 |
| Reading spans back | 4% | 900 | 0, if they fitted the memory |
| The store, keys, postings, rows and threads | 28% | 7,400 | |

One compression of each page, one decoding and one hop make about one floor there.

**The regression** was not bisected. Of its suspects, tenants took 4%, and the signatures and reasons in outlines about 6%. The allocator's trim threshold was not tried.

## The changes

| | Change | *Many pods*, ns a span | *Wave* |
|---|---|---|---|
| | 1c7037c8 | 2,979 | 4,193 |
| 1 | A resource's route and tenant are worked out once. A row's size is counted once for each visit, and not twice | | |
| 2 | Attributes have a fast path, peers' names are read lazily, and plain words skip the tests for IDs | 2,856 with 1 | |
| 3 | A resource that does not fit the pool is kept once for each window, and not with each span. A saved row has it once for each run of spans. Ordinary rows are no longer taken in bulk | 2,464 | |
| 4 | A flood of rows is not saved while it waits for senders | | |
| 5 | Small rows are read, decoded and examined on a pool of threads, up to 512 at a time | 2,485 with 4 | |
| 6 | Whether any block is in a backlog is asked once for each window | | |
| 7 | A wave looks at the rows in the database without moving them. Moving took a seventh of the time | | 3,160 with all |

Each figure is one run, and no part differed. With all changes, the wave took 129 s in place of 185. With 1 to 5, *many pods* took 65 s in place of 75, and 67 s without the threads.
Those times include a collector, on a machine without idle cores, so **they do not show what the threads gain**. Neither the lab's floors nor its waits were measured again, and no run lasted for minutes.

Change 4 is a trade-off that was not timed. Such rows were saved at an age of 33 s, which is when the wait for a lost zone ends. A takeover within a longer wait now pulls all their spans again.

**A million tiny held traces on 64MiB cost more.** Most of that work is moving rows to and from the database. In three runs of `hold::a_million_held_traces_fit_the_smallest_assemblers` beside 1c7037c8, the assemblers took 225 s of CPU against 158, 149 against 142, and 146 against 139.
The first of those was on the busiest machine, and was not explained. A profile of the second shows no single cause. Rows now count 32 bytes more each, and one that a wave wants is read twice.

## Wrong guesses

- **That the pool's overflow was a cliff.** 20,000 resources of 1,300 bytes cannot fit, and each span then carried its own copy. A profile with eight times the pods looked nearly the same, since the cost is spread over copying, the kernel and parsing.
- **That zstd could be tuned.** On real pages, level -3 was 10% faster and 24% larger, and level -7 14% faster and 64% larger. No size of the hash table or of matches gained anything.
- **That sorting a reply by trace would help.** It was dropped on paper: a trace has two or three spans in a window, and those are neighbours already.

An independent check found two bugs in the pool's commit. A rebuilt table begins a window twice, so a reference could outlive its copy. And a saved row was read with all its copies, without a bound.

## What stands in the way

- **A waiting trace is decoded and compressed twice.** In the wave, compressing is over a fifth of the time. Only a release that refers to its snapshot would save that, and every reader would have to follow such references.
- **The rest is flat.** Beside zstd, no function has over 5%.
- **Pulling still takes turns with deciding.** Only a job's first call is made ahead, and a large window needs several rounds of calls, as replies must fit the memory.
- **Large traces and tiny ones gain nothing from the threads.** A large trace is surveyed as a stream, and a tiny one is all bookkeeping. An assembler of under about 200 MB has one thread anyway. So bugs 35 and 36 stay open.
