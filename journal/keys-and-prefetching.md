# Fewer bytes to the shards, and steps that overlap their waits

**The problem.** Every span sent 16 bytes to its shard, and two thirds of those crossed zones, which alone costs $565 a month for each million spans/s. And a step made up to six rounds of calls and
requests one after another. On a bucket with a long tail, that takes longer than a window lasts.

## What travels

| Design | Bytes a span when calm | |
|---|---|---|
| An entry for each span | 24.5 with the pulls, measured | |
| **One packed key for each trace in a block, and hashes only for rows** | 6.0 with the pulls, measured | No decision and no stored format changes |
| Postings stay with the collectors, which are sent the wanted keys | About 0.1 without the pulls, calculated for 24 collectors | **Not built.** Collectors would have to keep the lookback's postings (about 11 GB at 12M spans/s) and every released key, and a lost one would mean reading five minutes of indexes again |

The third is a real alternative, and the comparison is only on paper.

A collector sorts a block's entries once by shard and key, so no call scans a whole block of records. Each shard still calls each collector that has a block of the window, now up to three times.

## What overlaps

The keys, the screening of the owned keys among the records, and the pull start together, and a window early if the next plan is queued. A search takes three steps, none of which waits for its lookup.
A row remembers the blocks that it awaits, so it is no longer looked up a second time when it falls due.

## Measured

One run each of `etg-lab bench target-sale --rate 200000 --seconds 25 --readers store` with three nodes of each role, the same seed, and the dev profile. Both gave the right answer. The second run was short of CPU for 32% of the time.
The changes were not measured one by one, and the second build also had other changes since 8895fbfb.

| | 8895fbfb | With these changes |
|---|---|---|
| From collectors to assemblers | 4.89 MB/s | 1.20 MB/s |
| Of that, between zones | 3.24 MB/s | 0.53 MB/s |
| Its price for each million spans/s | $850 | $140 |
| Wait: median, longest | 8.3 s, 11.1 s | 7.9 s, 8.8 s |
| Collectors | 4.55 floors | 4.39 floors |
| Assemblers | 1.52 floors | 1.42 floors |

So trimming open records and numbering resources have shown no gain beyond noise at this rate. No burst was measured. By the code, a likely cost in the collectors is that samples and snapshots open whole batches of 8,192 spans
a reach early: `SnapshotAllowance` goes by the mean size of a record, which small requests pull down.

## What failed

- **A second round for hashes had small collectors read a backlog 3.3 times**, where the tests allow three. A collector that reads a block again now sends the hashes with the keys.
- **Pulling beside the listing made those collectors drop one call's blocks for the other's.** A table now pulls early only if no block was lately read again.
- An independent reading found that a reply with hashes could cut one block short and go on to the next, which would have lost spans without a mark. No simulation had shown it. A unit test now covers it.
- The only collector never finished leaving while a table that lacked one block kept asking for the others. Leaving now has a limit.
- A shift in timing showed that a standby took over from a leader on a store that was just as slow for both, because it did not ask suspects.
- On an earlier base, the seed 6000000051 waited 10.2 s, and one draw of `faults_on_a_slow_bucket_with_other_latencies` 10.5 s. Both passed once the change was moved onto 1089c6f6, the seed with 9.1 s. **Neither was traced or fixed.**
  In 60 fresh seeds with receivers, the longest wait after one fault was 8.2 s with the change and 8.4 s without it.
- `etg show` names no wanted spans, so its records were trimmed to nothing. Only a test with real processes showed that.

## Not done

Giant traces and floods are still worked on within the step (bugs [35](bugs/35-many-large-traces.md) and [36](bugs/36-tiny-failing-traces.md)). An old block is still read at each of its turns
([bug 76](bugs/76-bursts-wait-too-long.md)). The hold rule still allocates, and outlines are not kept between examinations.
