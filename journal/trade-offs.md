# Four trade-offs, built both ways

Commit 5a74db4 has both sides of each, behind variables `ETG_TRY_*`; ccaac7a removed the losers. Figures are CPU nanoseconds a
span in three alternating runs of 6 s on an idle 32-core machine. What we kept costs **247, 287, 263** in the sale and
**712, 727, 729** in a burst.

## Keep bytes, or an index and read again

Keeping bytes cost 368, 394, 411 in the sale and 724, 766, 739 in a burst. Copying into cold memory, and touching it for the
first time, costs more than reading the wanted spans again. We had expected buffers to win in a burst, and planned to switch by
the share pulled; they only draw. **Files get an index**, and are read 1.01 times in the sale and 1.5 to 1.6 in a burst.

## Which way fingerprints travel

Bytes between nodes beyond the failing traces, in percent of the streams, and CPU:

| | Filter to collectors | Fingerprints to assemblers | Chosen for each call |
|---|---|---|---|
| Sale, 64 collectors | what is chosen | 0.49 to 0.55%; 362, 377, 392 | 0.08%; 247, 287, 263 |
| Burst, 64 | what is chosen | 1.1%; 870, 865, 837 | 0.7%; 712, 727, 729 |
| Burst, 1,024 (one run) | 8.5%; 2,855 | 4.2%; 3,487 | 4.1%; 3,343 |

**We choose**: the smaller side travels. On the large cluster that halves the bytes, for a sixth more CPU.

## The length of windows

| Round | Wait p99 (s) | CPU | Objects a second |
|---|---|---|---|
| 100 ms | 0.42 | 275, 292, 284 | 10 |
| **200 ms** | 0.42 | 247, 287, 263 | 10 |
| 250 ms | 0.49 | 267 | 8 |
| 400 ms | 0.62 | 238, 256, 256 | 5 |
| 1 s | 1.22 | 240 | 2 |

Shorter rounds gain nothing, as a window waits to be a reach long. Longer ones save a tenth at most, and miss the wait.

## What is compressed, and where

| | Sale | Burst | Bytes between nodes in a burst | Store, of the output |
|---|---|---|---|---|
| **zstd 1 in the store only** | 247, 287, 263 | 712, 727, 729 | 21% | 15% |
| On the wire too | 325, 339, 345 | 1,147, 1,035, 1,073 | 4.8% | 15% |
| zstd -5 in the store | | 749, 657, 649 | 21% | 25% |

Level -5 saves up to a tenth in a burst, but leaves no slack under a quarter. Alone on a busy Xeon, for each span output: one
long zstd frame 558 ns and 14.8%; frames of 256 kB, which we kept, 460 ns and 15.5%; lz4 (`lz4_flex`) 462 ns and 25.9%.
