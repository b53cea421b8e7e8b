# What the fixes have cost

Each [bug's entry](bugs/README.md) has its own cost. These are the ones that a user meets.

| | At bfd119b | Now | Bug |
|---|---|---|---|
| The store's format, and the protocol | 5 and 8 | 6 and 9. An older store is refused | |
| The wait after all receivers were away | 9 to 17 s | 15 to 52 s, and up to 196 s with gRPC senders | 22 |
| The wait while a lost receiver is not replaced | 16 s | 24 s | 100 |
| Stopping a receiver | At once | 10 s, which `docker stop` cuts short unless it is given more | 21 |
| A fault that fills a given `--log-size` | It costs spans | It stops the intake until an operator acts | 1 |
| The log of a bare `etg up` | At most 2 GB | Up to a sixth of the free disk, and more in a fault | 1 |
| The first traces of an endpoint with callers from outside | Prompt | They wait for the hold, unless `--silent-peer` names it | 23 |
| Kafka with too few replicas in sync | It cuts traces short | Output waits | 2 |
| Ending a bucket that was followed | At once | After 12 s | 34 |

## Benchmarks

The commands are in [docs/performance.md](../docs/performance.md). These are medians of three alternating runs on an idle machine of 32 cores.

| Scenario | Figure | bfd119b | 0216790 |
|---|---|---|---|
| `sale` | Longest wait | 0.43 s | 0.43 s |
| | CPU a span | 268 ns (259 to 285) | 287 ns (265 to 297) |
| `burst` | Longest wait | 0.67 s | 0.67 s |
| | CPU a span | 718 ns (712 to 720) | 732 ns (710 to 734) |
| `real-sale` | Longest wait | 7.4 s | 61.2 s, with 334 traces marked |
| | CPU a span | 1,871 ns | 2,007 ns |
| `real-burst` | Longest wait | 9.4 s | 62.1 s, with 922 traces marked |
| | CPU a span | 4,640 ns | 5,259 ns |
| `real-leaked-id` | Longest wait | 8.0 s | 61.2 s, with 310 other traces marked |
| | CPU a span | 2,811 ns | 3,435 ns |

At 0216790 the lab's `--silent-peer` matched no service, so the `real-*` runs failed, and show what learning the callers from outside costs a new cluster. The traffic was shorter
than the hold, so they do not show the time after that. With the name corrected, single runs on another machine of that kind waited at most 7.3 s, 8.3 s and 18.7 s. The last is
[bug 88](bugs/88-leaked-id-delays-others.md).
