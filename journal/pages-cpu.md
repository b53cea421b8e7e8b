# The page's CPU in an incident

**Problem.** In `target-incident` the page took 4.5 to 5 floors, half as much as the cluster, against an aim of 1.5. At 12M spans/s it must index 1.8M spans a second in 512 MB.

**The roofline** is to decompress each page, which is 14% of the new profile, and to walk and hash each attribute once, which is about as much. So the page is now at three to four times its roofline, and was at about eight. That walk was estimated, and not timed alone.

## Measured

The store had 164,275 traces from 5M spans that all fail, a third of them held first, from as many pods as send 12M spans/s. `etg query` indexed it alone, on six or eight cores of a machine with a load of 60 to 100.
These are single runs, and that load alone makes CPU time up to twice as high. Decompression is the same work in each, so its share is the steadier measure.

| Build | CPU | Of that, indexing; merging | Share of zstd's decoding of sequences | Peak |
|---|---|---|---|---|
| Before | 87 s | 69; 12.6 s | 4.9% | 186 MB |
| With the first six changes below | 43 s | 32; 7.3 s | 9.3% | 116 MB |
| With all | 38 s | 28; 7.0 s | 11.4% | 116 MB |

The old and the new build gave the same answers to 1,454 questions about that store: groups, names, calls, lists, traces by ID, and 449 searches for tags of spans, events and resources. None of the kinds that was asked over ten times had a clearly slower median.

The changes were not timed one by one. These are the shares that their subjects had in the profile before them.

| Change | It had |
|---|---|
| A span is skimmed in one walk that hashes its tags, tests the error rules and keeps only an outline | About 15%, of which 5% checked UTF-8 |
| Terms are listed, and sorted at the end, in place of a map | 9% |
| A trace is weighed only from 400 kB on, and not from 26 kB. Below that only the spans that are decoded are | 4% |
| A usual resource is read anew for each page, in place of two caches, which so many pods overflowed | 2%, and much of the allocator's 10% |
| Segments in memory are not compressed | 3% |
| A merge has a tournament tree in place of a heap, joins lists without reading them, and waits for 40 inputs | 7% |
| An error span is decoded only if the origin depends on it, and lists of plain strings never are | About 12% of the second profile |

## What would have ended ten minutes at 12M

Both were found by arithmetic, and neither was seen in a run.

- **Removals stayed in memory.** A segment is finished after 6 s, and a held trace is released later. Each then kept 40 bytes until it expired, which is 720 MB after ten minutes. They are now a table, with sums for the counts.
- **Eight parts in flight** give about 60 a second from a bucket, and 48 shards write 150. The page now fetches up to 40, within an eighth of its budget. It widens by one with each part that it finds, so that polling costs no more.
  It first took any part of unknown size to be like the last. An independent check showed that a burst's first parts would then be taken for tiny, so that now holds only within a window.

## Not taken

| Option | Why |
|---|---|
| One term for each resource, with a table from tags to resources | A search for the cluster's name would look up every pod in every segment |
| Terms for blocks of rows | The index would no longer answer exactly |
| Snapshots without terms | Held traces could not be searched |

## The list of groups

While `page_limit.py` played an incident, `/api/etg/groups` took 11 to 21 s, and up to 32 s in a later run at a load of 100. The index of that run was kept: 653,000 traces of 124 s, in 3,696 groups and 18 segments. An idle server took 4 to 5 s of CPU for one list, so the rest was the wait for a core.

The guess had been that each listed group reads all counts again. That happens only with span metrics or a longer period. Two thirds of the time went into the survey, which adds up about a million counts of single seconds, in five passes through one large B-tree.

| Change | Why |
|---|---|
| Counts are added in one small hash map for each slot | Tables have them in the order of the slots, so that map stays in the cache |
| A group's bins are estimated by its seconds too | All groups then fit one batch, which saves three passes |
| The search for a group's example stops at one trace | It sought 128, which for a rare group lie in all segments |
| The listed groups share the slots that one of them has read | For those longer periods. It was not measured |

In three alternating runs of a development build, each with three requests, a list took 4.6 to 5.5 s of CPU before and 2.6 to 3.1 s after. The wall time fell from 1.7 to 2.7 s to 0.9 to 1.6 s, and the replies were identical. The changes were not measured singly, nor while the page follows an incident.

**What is left.** Over half is the search for the 100 examples. Held traces make the times of many zones overlap, and each such zone has its briefs and removals read. The survey is a quarter. Reading its counts once would take about 30 ms, but only a list that is kept up to date between requests could come near that.

## What is open

- **The aim was not shown to be met.** The only live run had 250,000 spans/s on a starved machine, under a profiler, and the page took 3.8 floors. About 45% of that was answering the benchmark's own look-ups, which does not grow with the rate.
- **Nor was 12M.** `lab/scripts/page_limit.py` plays such output into a folder. On a machine with a load of 80 to 100 it could write only 110,000 spans a second, so 200 s were 12 s of the incident, with 22M spans.
  The page took 1.2 to 2 cores and peaked at 304 MB. A window's trace was listed at most 3.1 s after it was written. The slowest look-up took 0.11 s, and the slowest search 0.53 s.
  By the table above, 1.8M spans a second need about 17 cores as loaded as those. A budget of 512 MB allows 16 threads that index, and 8 that merge.
- The profile is flat. Merging has 18%, building a trace's row 15%, sorting and writing a chunk 9%, and resources 7%.
- The writer is one thread, and takes 3% of the CPU. So one process ends at about 30 cores.
