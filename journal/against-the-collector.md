# Against the Collector's tail sampler

**Problem.** We claim a small fraction of the usual cost, and aimed at 20 times less CPU a span than the OpenTelemetry
Collector's `tail_sampling`. **We measured 13 to 15 times, so the aim is not met yet.**

    cargo build --release && cargo build --release -p etg-lab
    target/release/etg-lab versus      # about 10 minutes and 16 GB; --help lists what can be varied

Both read the same 4 million spans (362 bytes each, 500 a record, 200,000 a second) from 16 partitions of Apache Kafka,
and write the 945 error traces to a topic. Both allow a trace 5 s. All of a contender's processes are counted: for us
4 collectors, 2 assemblers, the supervisor and the exporter. They take turns, and these are medians of three.

| | CPU-s a million spans | Peak memory | Wait: median, longest | Traces missing | Cut short |
|---|---|---|---|---|---|
| `etg` | 0.85 (0.85 to 0.89) | 1.0 GB | 5.6 s, 6.4 s | 0 | 0 |
| Collector 0.165 | 11.2 (10.7 to 11.7) | 9.1 GB | 11 s, 13 s (see below) | 0 | 0 |
| `etg`, all killed once | 1.35 | 1.1 GB | 8.0 s, 16 s | 0 | 0 |
| Collector, killed once | 11.0 | 6.9 GB | 14 s, 19 s | 151 (136 to 159) | 14 |

Neither sent a span twice. The wait runs from sending a trace's last span to reading it, so it includes the 5 s.

**The machine was overloaded**, with a load of 110 to 170 on 32 cores. Trust the losses and the memory, and take the
times as rough. The Collector's waits are the least fair figure: held to 4 threads it fell behind, and with 32 it
waited 6.4 s, at most 7.9 s. After the kill our longest wait was 8 s in one run and 16 s in two; we have not found why.

The broker took about 2 CPU-s a million spans with either, most likely for taking them in. That is more than we take
ourselves. Someone who would add Kafka only for our sake saves about 4 times, not 13.

## On an idle machine

One run each, at c60a8c4 (the first two rows) and 0f47193. Each cell has `etg` first, then the Collector.

| Spans a second | CPU-s a million | Times | Memory (GB) | Longest wait (s) | Traces missing |
|---|---|---|---|---|---|
| 200,000 for 15 s | 0.93, 14.0 | 15 | 1.0, 8.0 | 6.8, 7.1 | 0, 0 |
| The same, all killed once | 1.36, 14.9 | 11 | 1.0, 4.4 | 7.2, 7.1 | 0, 221 and 3 cut short |
| 200,000 for 40 s | 0.83, 11.6 | 14 | 1.2, 15.1 | 6.8, 7.0 | 0, 0 |
| 800,000 for 20 s, with 16 threads and 8 shards | 0.87, 21.8 | 25 | 1.5, 31.8 | 7.8, 15.9 | 0, 0 |

We do not claim the 25: the Collector fell behind there, and was not tuned for that rate. The highest that it holds was not
found. The wait of 16 s after a kill did not recur, which does not explain it. The broker took 1.7 to 4.7 CPU-s a million.

## Giving the Collector its best

It runs as one process, with no tier to route by trace ID, no metrics of its own and a single policy. It blocks rather
than evicts, marks a record only after taking it, and gets its partitions back at once after a crash. One run each:

| `GOGC` | `GOMAXPROCS` | `num_shards` | Also | CPU-s a million | Memory |
|---|---|---|---|---|---|
| **400** | **4** | **2** | | **10.2** | 8.8 GB |
| 400 | 4 | 1 | | 11.5 | 7.2 GB |
| 400 | 32 | 4 | | 12.2 | 5.6 GB |
| 400 | 4 | 2 | `pdata.useProtoPooling` | 15.3 | 6.4 GB |
| 100 | 4 | 2 | | 17.9 | 4.1 GB |

It loses what it held when it was killed, as it commits offsets of spans that it has not decided on. We did not try
`span-ingest`, which sends traces in pieces, nor traffic in which a trace's spans share a record, which suits it better.

## Where our CPU goes

In one run the collectors took 74%, the assemblers 19% and the exporter 6%. No function stands out: the copy out of the
socket has 11%, other copies 10%, the walk through the protobuf 13%, and switching between tasks 7%.

| `etg` alone | CPU-s a million |
|---|---|
| 1 collector of 2 GB in place of 4 | 0.77 |
| The same, with the topic in lz4 | 0.86 |
| 4 collectors of 1.5 GB, at 600,000 spans a second | 0.60 |

**A wrong guess:** the first run showed 141 traces too many for us. They had the attribute `error` and no status, which
we count and `status_code` does not. Rather than burden the Collector with more policies, the workload now sets both.
