# A table of traces

The sections up to the invariants were written before the code, and were attacked independently first. They have the corrections from that
attack. [What building it showed](#what-building-it-showed) has the later changes, the measurements and what is still missing. The current
description is in `crates/core/src/table/mod.rs`.

## The problem

With a reach in time, each window worked out again which traces had been output, from the errors of the whole lookback, and pulled every
trace that it looked at whole. On real OTLP that kept the 10 s only up to 250,000 spans/s in a burst, and nothing remembered a trace beyond
the lookback.

## Terms

- A plan **lists** the blocks that were indexed since the plan before. A window **owns** whole blocks, each once, and no sooner than a reach
  after they entered (outages lengthen that). Such a block is **ripe**. In a backlog a window owns only some of the ripe blocks.
- An index has an **entry** for each span: a 64-bit key (a hash of the trace ID with the store's secret) and a hash of the span with its
  resource and scope. A consumer's link and an undecodable span have entries too. For lines, the hash is of the line's place.
- A **shard** is a range of keys. Its **table** is the state of a fold over the plans.

## The step of one shard in window W

1. **Errors listed in W.** A trace that has neither a row nor a release record gets a row. Its lookback starts at W's `looks_back_from`.
   For a trace that has a release record, W writes a watch record. If the trace was not watched, its lookback is searched for late spans.
2. **Entries listed in W** come from the collectors. Each becomes a posting (key, block, count) in the lookback index. If its trace has a
   row, it is noted there as *ahead*.
3. **Entries owned in W** are fetched again. Their spans are pulled if the trace has a row, or is watched (its newest release or watch record
   is from `first_plan_needed` on), or has any release record while the span's request is old (a span in it ended long before it was indexed).
4. **A row is examined** if one of its errors is owned, no ripe block has an entry of it, and either W lists or owns an entry of it, or its
   hold has run out, or the settings have changed. It is released if nothing but copies is ahead and it has no open end. If its hold has
   run out, or traces are not held at all, or it is over 4 MiB, the spans ahead are pulled at once and it is released with them.
5. **Pulled spans of released traces** make a late record, except copies and blocks listed up to the release.

Before a row is first examined, the lookback index is searched for it, and what it lacks is pulled. When that happens is free, so it is
done for all new rows together every few seconds.

## What is stored

- A part has a section of **records**: releases (ID, window, span hashes), watches, hashes of late spans, and which snapshots were shown.
- Postings and records are merged in the background into sorted files, as in an LSM tree. A numbered, create-if-absent **checkpoint** lists
  a shard's files up to some finished window. Anyone may delete a file that the newest checkpoint does not list and that was written for that
  checkpoint or an earlier one.
- Rows and their spans are only in the assembler's memory and temporary files.

## Takeover

Load the newest checkpoint. Read the records of later parts, and have the collectors send the entries of later plans. Replay the errors from the
plan's `pending_from`, leaving out traces with a release record, and the entries of blocks that are not owned yet. Spans are pulled
again by the usual search.

## Invariants

1. A part is a function of the plans up to its own, the streams and the accepted gaps. Memory, the timing of searches and checkpoints, and
   takeovers have no say. A table that was rebuilt at any window decides as one that was never lost.
2. A shard's parts are published in order. A table whose part differs from the published one is dropped.
3. A trace is released at most once while its release record counts: from the plan's `records_from`, which is a day ago or the low watermark, but
   never later than `first_plan_needed`.
4. A released trace has every span in blocks that are listed by then, entered since its lookback's start, and are not dropped or lost. If a
   posting names a dropped block, it is marked `lookback_shortened`. The exceptions are marked `too_large_to_hold`: with over 256,000 spans
   before its first error, a held trace takes only a reach of them, and with as many owned it leaves those ahead to late records.
5. Every later span within the lookback of an error, and every span that is delivered long after it ended, is in one late record or is a copy.
   Copies are not recognised among more than 32,000 late spans of one trace in one window.
6. An error span that began before the end of some span that has left the lookback, and has no release record, marks its trace `delivered_late`.
7. The planner never waits for a part, except as backpressure. From the summaries of finished parts it keeps these bounds:
   `pending_from` is no later than the plan that lists the first error of any row. `reads_from`, before which blocks count as dropped, is
   no later than the lookback of any row, unless the log is short of room or the lookback was shortened. Even then it is a reach before every
   row's first error and all that is not owned, and no later than the first block whose postings are in no checkpoint.
8. The low watermark does not pass a part whose records are in no checkpoint.
9. When the log is short of room, the plans' hold is shortened too, so that held traces stop pinning it. New settings apply at once. Traces that
   began before a reach was shortened, and are released sooner than it allowed, are marked `reach_shortened`.
10. The number of shards changes at a recorded window, and not again until every new shard has a checkpoint. Until then they read the old shards' files.
11. A part that is given up with its records takes with it all traces of its shard that had an error owned and were not released before it. They
    count as released.
12. Everything in an assembler is bounded: spans and local files spill to temporary files, rows to a temporary database, and the filters of
    sorted files are a cache.

## What building it showed

### Wrong answers that the tests found

Invariant 1 is what makes the design testable. The simulator makes windows a second time, on a fresh assembler with tiny limits, and
compares the digests. Most defects below showed up as two parts that differed.

- **Snapshots depended on history.** Whether a snapshot was stored depended on what the assembler had pulled already, which a takeover
  changes. The choice is now made from the index entries alone, and the records say which snapshots were shown.
- **A checkpoint claimed more than it had.** The planner trims the log by what the summaries call saved, so they now report only a checkpoint
  that is in the store. The planner also keeps what every window since that checkpoint has read, since a takeover may have to make those again.
- **Copies of a late span were output twice** when a host's clock was ahead, or when retention deleted the trace in the middle of a chain of
  copies. Records are now looked up by the age of the release, not of the span, and each copy renews them.
- **A reach that was shortened twice, or in a young store,** cut traces short without a mark.
- **A full log lost acknowledged spans without a mark.** The clock runs on while the log is full, as nothing else drains it, but an outage lasts only
  20 s. An error that had been refused for 26 s so counted as new, and its relatives had left the lookback. Plans now record the refusals, and the
  lookback counts from their start. They must not move `owed_from` as an outage does: then nothing could be trimmed, and the log would stay full.

### Costs that the design had missed

| What we saw | Cause | Change |
|---|---|---|
| A backlog with 1.25M errors took 133 s on assemblers of 64MiB | Every listed error made a row at once, and the rows went to disk | A plan *admits* the errors of earlier plans shortly before they are owned: about 20 s |
| A backlog was fetched once for each shard | A quick shard got whole windows ahead, so the collectors' caches never served two | In a backlog, each window is finished before the next is planned |
| Blocks were fetched again just before they were pulled | A block is read when it is listed and again a reach later. Evicting the least recently used drops exactly the block that is due next | The collectors evict in the order of arrival |
| An outage that holds every trace stored many times its output | Every held trace had snapshots | An allowance for snapshots in each window. Beyond it, a held trace is not shown until it is released |
| Windows waited for round trips | A call for each block | One call for each collector and step |
| Four assemblers fell 19.6 s behind in the burst | They were short of CPU | Live OTLP has as many assemblers as collectors by default, up to 8 |

The order of arrival is dearer for a reach in lines when the index does not fit a collector. In the simulator, with 100, 200 and 260 KiB for
the index, the streams are read 120, 75 and 60 times, where it was 88, 54 and 30. With 320 KiB it is 1.75 times, where it was 7.7.

### First measurements

These are single runs on 32 cores that did other work too, so they show only where we stand roughly. Every answer was right. A floor is one
inflation and one walk of the same requests, measured in the same run. The command is `etg-lab bench SCENARIO`, at 2M spans/s through receivers.

| Scenario | Longest wait | CPU in floors | Aim |
|---|---|---|---|
| `real-sale`, on a folder | 7.4 s | 3.8 to 3.9 | 3 |
| `real-burst`, on a folder | 9.7 s | 10.8 | 6 |
| `real-timeouts`, on a folder, for 45 s | **12.7 s**, and 35 to 50 s while the machine was overloaded | 11.5 | 7.5 |
| `real-sale`, with 50 ms to the bucket | **29 s** | | |
| The same at 500,000 spans/s, with 100 ms | **13 s** | | |
| `real-bare`, 100,000 spans/s for ten minutes | 7.4 s | | |

The burst kept its 10 s at eight times the former rate. The receivers alone take 2.3 floors.

### What came afterwards

[Saving held traces](saved-rows.md) has replaced invariant 9 and changed 7. [A slow bucket](slow-bucket.md) and [old blocks](old-blocks.md) have the later measurements. Still missing:

- **A posting names a block, not a piece of it.** A collector that lacks a topic's block in its index reads the whole block for one old span, where it
  used to read 128 kB.
- An outage delays ripeness, and so trimming, by up to 26 s. A log that holds little more than a reach of traffic so refuses for a long time, once it has refused at all.
- A trace in a backlog is marked `receiver_outage` for any loss up to the time at which it is output, even minutes after its hold would have ended.
- The engine has grown instead of shrinking.
