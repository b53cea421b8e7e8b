# `etg up` with no flags

## The problem

Trying `etg` on real spans took a Collector, a Kafka broker and three commands. With a receiver and a log of requests, one
command can do. That command also has to suit a laptop: few processes, a bounded folder, and under 200 MB and 2% of a core when idle.

## Decisions

**One command, whose defaults depend on `--store`.** Without `--store`, `etg up` uses `etg-data/`, bounds it, serves the page, and
starts one node of each kind. With `--store`, none of that happens, so scripts that run several clusters side by side never
compete for port 16686. We considered a separate command such as `etg dev`. But then moving from a laptop to a server would mean
a different command, where now it means more flags.

**The page and the exporter are child processes**, like the nodes. Running them inside `etg up` would save about 6 MB each, as
most of a process's 20 MB is the shared program. But the page does blocking work on SQLite and must be free to crash, and
the supervisor must stay responsive.

**Ports are reserved before anything is created.** A taken port is then one line from `etg up`, and leaves no folder behind.
Otherwise it would be a node that dies and is restarted every 2 s. The same reservation keeps a dead receiver's port for its successor.

**Receivers and the end of a store exclude each other.** `etg up` refuses `--stop-file` and `--stop-at-end` together with
receivers, and starts none on a finished store. A span that was acknowledged after the last cut would never be read.

**The collector and the assembler get 96 MB there, not 512 MB.** The first version kept the usual budgets. It idled at
116 MB, but at 164 MB after only 60,000 spans, because a collector fills its caches and keeps that memory. A single load test
would have left it above 200 MB.

| The five processes, `etg up` included | Sum of resident memory | Sum of proportional memory | Share of one core |
|---|---|---|---|
| Idle, before any span | 101 MB | 34 MB | 0.8% |
| Idle, after 30 s of 50,000 spans/s | 175 MB | 107 MB | 1.0% |

These are from a release build, over 15 s, from `schedstat` and `smaps_rollup` in `/proc`. The load was
`etg generate http://127.0.0.1:4318 --live --rate 50000 --seconds 30 --streams 8`. The page's memory grows with its index, up to
its own budget, so a run that has stored many traces idles above these figures.

## The demonstration

`etg demo` now sends OTLP to a receiver. A first look at its page showed a wrong guess. A burst in generated OTLP fails any query
of any service, so the incident was spread over hundreds of groups, and the top one had 4% of the errors. With `--one-cause`,
which the demonstration uses, one group has 93%.

## First figures for the CPU

`etg-lab receive --seconds 20` sends 500,000 generated spans a second, in gzip, to 2 receivers and 4 collectors of 512MB. These are
single runs of a release build, on 32 cores with a load average near 100 from other work, which inflates CPU times. Twenty seconds are
not a steady state either, as the lookback is 5 minutes. Every answer was right.

| Nanoseconds of CPU for a span | Receivers | Collectors | Assemblers | All |
|---|---|---|---|---|
| A folder | 1,392 | 2,188 | 163 | 3,744 |
| A local S3 server (`--bucket --senders 400`) | 1,060 | 2,208 | 131 | 3,401 |

With the bucket, the senders fell up to 11 s behind their schedule. **The target of 900 ns is not met.** We have not profiled these
runs. By design, each request is now decompressed at least twice: by its receiver to check it, and by a collector to index it. The
prototype from which the target came did both in one pass, in the receiver.
