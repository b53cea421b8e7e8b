# A bucket as the store, and receipts

## Is the conditional write honoured?

Servers that accept `If-None-Match` do not all keep it in a race, so a second write after the first proves nothing. Each
writer starts with 8 races of 8, reads the winner's bytes back, and tries once more. The tests refuse versitygw behind a
proxy that makes it overwrite, and behind one that lets the first two writers win.

The client reports S3's 409 as "already exists" once its retries are spent, though perhaps nothing was written. Believing
it would record a part as finished that is not there. So a lost create is confirmed by a look. A write whose answer was
lost is retried and loses to itself, which is only the usual lost race.

## Receipts

`etg repair` could change an emitted trace, as a plan pins only the IDs and lengths of lines. Hashing every byte at the
scan would charge all spans for a rare event. An object of hashes for each window would add half to the writes. Chosen:
the assembler hashes only the output, and the planner puts the hash in a plan that it writes anyway. The last few
windows have none yet, which [docs/store.md](../crates/recovery/README.md#repair) states.

A second copy of each plan would survive damage to one, for half as many writes again. A versioned bucket or a backup does
the same, so it was left out.

## The wait and the price

A window takes these round trips in a row: create the plan, look at the floor, read the plan, create the part, read the
part. A reader fetches part, floor and next plan at once. One after another they would take 300 ms a window at 100 ms each,
longer than the planner takes to make one. A reader that is behind still gains only one window a round trip.

Measured on versitygw, on 32 cores under a load of over 100 from other work, one run each:

| Run | Result |
|---|---|
| The sale for 25 s, 100 ms added (now `etg-lab bench slow-bucket`) | Wait p50 0.88 s, **p99 1.27 s**, max 1.65 s; every trace right. The feed fell 1.8 s behind, to 1.71M spans/s. Run as `sale`, it failed that scenario's limits, which are for a folder |
| Its requests, with 64 collectors and one follower | 494,000 writes and 1.88M reads a day: **$3.23** at $5 and $0.40 a million. A faster bucket allows more windows: at most 5 a second, whose writes cost $4.32 |
| Its largest collector | 18 MB |
| Idle, the first 150 s | 729 reads, or 420,000 a day ($0.17), and falling as nodes back off. By the old intervals it would have been 11M |

Each `etg up` or assembler that starts adds 72 writes for the proof.
