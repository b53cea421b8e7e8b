# Where a span's CPU goes

The aim was 4 F live, 8 F in a burst and 2 F on a backlog, where F is `wc -l`. We halved the cost of the sale, and missed all
three: 4.6, 12.5 and 4.4 F ([the table](earlier-performance.md)). All figures here are nanoseconds a span.

## Steps

Alternating runs on an idle 32-core EPYC, all of them. Live runs took 5 or 6 s, so some 70 ns of each is starting up.

| Commit | Sale | Burst | Backlog |
|---|---|---|---|
| `baseline` | 534, 526, 521 | 1,038, 1,044, 1,030 | 669, 431, 398 |
| 5a1b298: vector skim | 392, 437, 398 | 906, 912, 879 | 622, 475, 331 |
| 5a74db4: a2bb43d (fewer calls, no buffers) and the steps below | 247, 287, 263 | 712, 727, 729 | 200, 200, 195 |
| 7cca97b: fewer shards | 263, 335, 284 | 622, 723, 662 | 180, 190, 186 |

The first and last rows alternated with each other, and so did the middle two. Single steps, switched off at 5a74db4:

| Without | Costs | Against |
|---|---|---|
| Scans staggered over 40 ms (which adds 0.03 s of wait) | sale 284, 304, 300 | 247, 287, 263 |
| Near spans read again in one call (which reads 1.53 times for 1.20) | burst 761, 780, 776 | 712, 727, 729 |
| Freed memory kept, and larger HTTP/2 frames | burst 803, 808, 757 | 712, 727, 729 |

At the end, alternating again, with 30 s of the sale and 20 s of the burst:

| Commit | Sale | Burst | Backlog |
|---|---|---|---|
| `baseline` | 418, 397, 409 | 949, 944, 905 | 441, 453, 435 |
| 8f8dc2c | 208, 222, 206 | 610, 599, 548 | 207, 204, 204 |
| `baseline`, on another such machine | 414, 420, 398 | 937, 961, 950 | 396, 424, 467 |
| 9a17a12, alternating with that | 217, 221, 230 | 598, 596, 632 | 213, 185, 216 |

At 8f8dc2c the backlog cost a tenth more than at 7cca97b. Those two did not alternate, so it may be the machine or the code.

## Profiles

`baseline`, on a busy Xeon: in the sale collectors 448 (kernel 225, parsing 160) and assemblers 51; in a burst 611 and 496
(zstd 130, copying 92). At c71d8a4 on the EPYC, by `lab/scripts/profile`:

| | Sale | Burst | Backlog | Burst, 1,024 collectors |
|---|---|---|---|---|
| Collectors | 160 | 289 | 191 | 1,492 |
| - kernel | 90 | 172 | 127 | 753 |
| - skim | 37 | 41 | 45 | 43 |
| Assemblers | 36 | 231 | 22 | 933 |
| - kernel | 16 | 43 | 12 | 404 |
| - zstd, about | 2 | 92 | 2 | 107 |

**The floor is lower than any first reader's.** `wc -l` runs alone, on pages that were read before. The first read of a page
also moves it between the kernel's lists, under a lock. On the Xeon a bare `read` loop over fresh files cost 89 to 98 alone, 122
with four at once and 238 to 253 with sixteen; the second time, 84 to 89. Staggering avoids some of that live. A backlog cannot,
and with the skim at nearly 1 F, 2 F is out of reach this way. In a burst zstd alone is 2 F.

## What did not help

- AVX-512 for the skim: 44 for 47, and it needed `unsafe`. There is none on the hot path.
- Two other shapes of the newline and needle loops: 1 ns each, for more code.
- Reading in steps of 32 kB for 128: 6 ns better on the skim alone, nothing on the whole (247, 287, 263 for 258, 270, 267).
- `POSIX_FADV_NOREUSE`: 256 for 238 to 253.
- Staggering over 80 ms: 299, in one run. Turns of 256 MB for 32: 314, in one run.
- Shards of 40 MB for 32: with every trace failing, the longest wait was 3.1 s. With 32 it is 2.5 to 3.5 s, so that was not it.

Not tried: error IDs riding on the scan's reply, one stream of messages for each link, and a cheaper start.
