# Reading Kafka

The client was later [made async and batched](async-kafka-client.md), and given OAuth. This entry describes the first one.

**Problem.** A partition's collectors take turns by blocks, within 64 MiB each, and may fetch 1.3 times its bytes in all.
A scan must also prove that it reached an end which the broker had after the scan was asked for.

## The client

| Option | Verdict |
|---|---|
| librdkafka | Not built, so this is reasoning. It reads ahead by itself and unpacks a whole fetch at once. Its fetch size is fixed, though the right one depends on the producers' batches. An earlier trial cost 1.1 CPU-s a million one-line records |
| rskafka | In an earlier trial it could not read a partition with transactions |
| **Our own requests**, encoded by `kafka-protocol`, with OpenSSL and `rsasl` | Chosen. No threads and no reading ahead. Each reply tells the end, the topic's ID and whether the log has diverged. The price is about 1,000 lines, and no Kerberos or OAuth |

librdkafka stays in the generator and the reference, so our reading is checked against another's.

A broker cuts a reply in the middle of a batch, but always sends the first whole. So large batches are fetched one at a time.
Four collectors on one partition, counted at the broker: **1.004** times its bytes with batches of 16 KB, **1.000** with
600 KB, **1.029** with zstd. Where fetches take over 5 ms, several come at a time all the same
([why](many-machines.md#the-sale-on-kafka)); the waste of that was not measured.

## An end must be the true one

A broker that is cut off from the controller never hears that it was deposed, and goes on naming the end that it had. To a
consumer that is a delay. To us it was silence, which proves traces whole. So an end counts only once the leader's in-sync
replicas, one of which would be its successor, have each denied knowing of a later epoch. A majority would do only with
`min.insync.replicas` set so; all of them cost nothing more, since producers also wait for one that is dead. New partitions are
asked of several brokers for the same reason.

Records behind an open transaction have entered, but cannot be read. A round therefore counts only when later ones have passed
the high watermarks that it saw (`planner/hidden.rs`).

## Other choices

- **Bytes are kept in one ring**, not in a buffer for each block: many small blocks would use up the buffers.
- **A block that a collector does not hold is closed**, not fetched again to be lengthened. So is one whose start is no longer
  needed, or a quiet partition would depend on a record of any age.
- **Collectors apply an accepted gap**, by leaving its blocks out. So planning, gathering and late records know nothing of it.

## Measured

All on 32 cores with a load of 90 to 150 from other programs, so waits and CPU are upper bounds. Every answer was right.

| Run | Longest wait | CPU-s a million | Fetched | Largest collector |
|---|---|---|---|---|
| OTLP, 2M spans/s asked for; the generator made 0.68M | 45 s: **failed** | 0.89 | 1.47 | 268 MB |
| Lines, 2M spans/s asked for; it made 1.03M | 30 s: **failed** | 0.56 | 1.15 | 207 MB |
| OTLP, 500,000 spans/s, 16 collectors | 11.1 s: **failed**; median 6.4 s | 0.74 | 1.001 | 229 MB |
| OTLP, reach 5 min, 512 MB, half of the memory for indexes | 363 s: **failed** | 1.68 | 4.07 | 390 MB |
| OTLP, reach 1 min, 128 MB, the same split | 70 s | 3.26 | 9.2 | 90 MB |
| The same, with a trial split of nine tenths for indexes | 66 s | 4.09 | 13.5 | 104 MB |
| That with 256 MB | 63 s | 0.82 | 2.02 | 134 MB |
| That with lines, 128 MB | 62 s | 0.69 | 2.03 | 45 MB |

The long reaches ran at 31,250 spans/s a collector. One minute in 128 MB is five in 512 MB, to scale.

## On an idle machine

`kafka-otlp` holds the 10 s where machine and broker have room, and not otherwise. All runs from c60a8c4 on; every answer checked was right.

| Machine | Traffic | Wait: p50, longest (s) | CPU-s a million | Fetched |
|---|---|---|---|---|
| Idle, its memory used once before; three runs at 9a17a12 | 30 s | 5.8, 7.2; 5.8, 6.8; 5.8, 7.1 | 0.95, 0.94, 0.94 | 1.003 to 1.005 |
| The same, alternating with those, at 51a4140 | 30 s | 5.8, 6.5; 5.8, 7.3; 5.8, 6.9 | 0.88, 0.95, 0.91 | 1.003 to 1.004 |
| The same, at 8f8dc2c | 30 s | 5.9, 7.4 | 0.94 | |
| The same, at 0f47193 | 30 s | 5.8, 7.1 | 0.90 | 1.003 |
| Idle, the first run on a new virtual machine | 20 s | 13.1, **22.6: failed** | 2.44 | 1.53 |
| A load of about 50 | 15 s, 14 s | 9.2, **17.6: failed**; 5.6, 7.0 | 0.86, 0.93 | 1.00 |
| That, held to 8 and to 12 cores, with the feed behind | 14 s | 5.8, 8.8; 6.0, **10.4: failed** | 0.79, 0.90 | 1.00 |

`kafka`, with a line a record, waited at most 6.6 s in one run of 10 s, at 0.86 CPU-s a million. The generator keeps up on an idle machine.

The run touches some 30 GB, half in the broker and half in the rings. On the new machine the processors waited 84 s for their
host, against 3 s in the next run, so we take first use of memory for the cause. That is an inference.

The suspicion was that a slow scan counts as an outage and starts the reach anew. In four runs that logged each round, none
did, not even in the one that took 10.4 s. But there two rounds in a row stopped short of the end, and **no cut is made until a
round catches up in every partition**, with the reach on top. The two worst runs had no such log.

That has [since been mended](catching-up.md).

## Open

- **Five minutes of the generator's OTLP do not fit 512 MB.** The wrong guess was 12 bytes of index a span. With a resource
  for every few spans it is over 30, and once indexes are dropped, each window scans all of its gather again.
- A reach longer than the ring costs a second fetch of nearly everything, as most batches hold a wanted span.
