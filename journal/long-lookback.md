# A lookback of minutes

## The problem

Gateways time out after 30 or 60 s, and the first spans of such a request are the evidence. So the lookback should be 5 minutes, at 2M
spans/s of realistic OTLP, on 64 collectors of 512 MB, for the CPU that 30 s cost. But every window paid for the whole lookback:

- The assembler sent each collector a description of every block in it.
- The collector tested the fingerprint of every span in it.
- The assembler went through every plan in it several times, to find earlier errors.
- A collector that stood in for another read all of that one's share from the streams again.
- A window after a backlog could wait for twice the lookback, so that it would not be read again and again.

At one collector's share of that load, 5 minutes took 3.2 times the CPU of 30 s. With 512 streams the plans no longer fitted the assembler's
cache, so it read them from the store for every window, and fell behind for good.

## What was chosen

The log of plans is divided into segments of 32 plans, about 13 s. An assembler summarises each segment once. The summary has a digest of each
collector's list of blocks, and the fingerprints of each plan's error spans. The collector merges the indexes of such a list into one sorted
table from fingerprints to pieces of blocks, and saves it in the store under the digest. A window sends digests and wanted fingerprints, gets
back the few blocks or pieces that match, and pulls from those as before. A lookback of 30 s or less stays as it was.

Nothing here can change the output. A search may return too much, and where no merged index can be had it returns all of the list's blocks.

Two smaller changes belong with it. Whether a window waits after a backlog is now decided as if the lookback were at most 30 s. And collectors
of a topic keep the items that were pulled, because a held trace is pulled again after its bytes have left the cache.

## Measurements

All clusters of one table followed the same live streams at the same time, at 31,250 spans/s, which is one collector's share of the sale. The
machine was busy with other work, so differences in CPU of a quarter mean nothing. These are single runs, measured after the first 5 minutes.
"Before" is commit 6f3be07. All runs of a table that kept up gave the same output.

```sh
etg generate streams --live --seconds 400 --rate 31250 --format otlp-proto --streams 8 --reach-time 5s &
etg up --streams streams --store store --run-dir run --follow --no-restart --input otlp-proto \
    --reach-time 5s --lookback 5m --collectors 1 --assemblers 1
```

**OTLP in 8 files, one collector, and no hold.**

| | Collector's CPU | Assembler's CPU | Sent by the assembler | Collector's peak memory |
|---|---|---|---|---|
| Before, 30 s | 17.9 ms/s | 11.7 ms/s | 134 kB/s | 44 MiB |
| Before, 5 min | 70.9 ms/s | 24.8 ms/s | 926 kB/s | 147 MiB |
| After, 30 s | 17.0 ms/s | 11.2 ms/s | 130 kB/s | 43 MiB |
| After, 5 min | 13.9 ms/s | 11.6 ms/s | 82 kB/s | 160 MiB |

The saved indexes took 3.8 MB for the 5 minutes, which is 0.4 bytes a span. With a budget of 64MiB the same run peaked at 29 MiB. It read the
streams four times over and made fewer windows, because even the last 20 s do not fit such a collector.

**Lines in 512 files, 8 collectors.** This has the sale's number of blocks with 512 partitions, though not its spans.

| | Collectors' CPU | Assembler's CPU | Sent by the assembler | Assembler's peak memory |
|---|---|---|---|---|
| Before, 30 s | 204 ms/s | 169 ms/s | 9.8 MB/s | 92 MiB |
| Before, 5 min (fell behind) | 95 ms/s | 620 ms/s | 4.2 MB/s | 174 MiB |
| After, 5 min | 99 ms/s | 88 ms/s | 2.7 MB/s | 94 MiB |

**Killing one collector of four.** The figure is what was read again, in seconds of the whole input. The topic had 2 partitions and zstd.

| | Files | Kafka |
|---|---|---|
| Before, 30 s | not run | 5 s |
| Before, 5 min | 77 s | 46 s |
| After, 5 min | 8 s | 5 s |

In the run on Kafka, which had the hold too, collectors peaked at 280 MiB, and a burst in which 20% of traces failed for 10 s fetched 3% more
than the topic gained.

## Options that were not taken

These were rejected by arithmetic, not built.

**Naming lists by digest, but still testing every span.** That saves the messages and not the collector's CPU, which was most of the cost.

**Fewer bits for each fingerprint.** Five minutes of the sale hold 32 million traces, so even with all 32 bits, 0.7% of the wanted
fingerprints match some other trace, and each such match costs about eight fetches. The table keeps all 32 bits in four bytes, by leaving
out those that its buckets imply. No run above has that many traces, so that cost is calculated and not measured: about 30 fetches a second.

**An index of whole blocks.** This was built first. A stand-in then reads 8 MB for each false match, and in a burst of errors it would have
read its whole share again within a minute. Blocks of a topic are therefore indexed in up to 16 pieces, each of which can be read alone.
Blocks of files are not divided, because files have no cursors inside a block.

**Saving the blocks' own indexes.** They take about 13 bytes a span, thirty times as much, for spans of which nearly none is ever wanted.

**Letting assemblers write the saved indexes.** Collectors would then need no permission to write. But every index would cross the network
twice, and would have to fit a request. Collectors that may not write just go without the copy.

## What went wrong on the way

- The planner bounds its memory by merging its summaries of old blocks, and it merged them in pairs. The oldest summary then doubled each
  time. With 5 minutes and 128 streams or more it never left the lookback, so windows would have read from its start for ever. Summaries
  are now merged to equal sizes.
- A held trace kept its window's oldest time, which was itself held back by other held traces. With the generator's traffic some trace is
  always held, so the lookback never moved. It showed as a run with 30 s that had saved as many indexes as one with 5 minutes. A held
  trace now keeps only the start of its window's own lookback.
- At first, merged indexes could take half of a collector's cache. In the simulator, small collectors then dropped the indexes of blocks that
  were not merged yet, and read the streams 1.7 times. Now whatever is cheapest to get back is dropped first.

## What is left

- An assembler that starts, and a new leader, read all plans of the lookback once: 900 objects, 16 at a time.
- A shard that wants more than 131,072 traces cannot send them, and asks about every block of the lookback instead.
- The fingerprints of earlier errors are still gone through for each window, at four bytes each. A plan with an error of a wanted trace is
  read in full, so a leaked trace ID that fails all the time has every window go through all plans.
- `--retain-size` does not count the saved indexes.
